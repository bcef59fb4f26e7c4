package stripefs_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
)

type diskList []disk.Disk

func (d diskList) GetDisk(server int) disk.Disk { return d[server] }

// listReachableIDs returns the ID of a directory and of everything below it.
func listReachableIDs(client *stripefs.Client, directory stripefs.ID) ([]string, error) {
	ids := []string{directory.String()}
	names, err := client.List(directory)
	for _, name := range names {
		entry, lookupErr := client.Lookup(directory, name)
		children := []string{entry.ID.String()}
		if entry.Kind == disk.Directory {
			children, lookupErr = listReachableIDs(client, entry.ID)
		}
		ids, err = append(ids, children...), errors.Join(err, lookupErr)
	}
	return ids, err
}

// listLeaks returns the intents, and the local objects that the root does not reach.
func listLeaks(t *testing.T, disks diskList) (leaks []string) {
	t.Helper()
	reachableIDs, err := listReachableIDs(stripefs.NewLocalClient(disks), stripefs.RootID)
	for server, local := range disks {
		directories := []string{"/chunks"}
		if server < stripefs.MetadataServerCount {
			directories = []string{"/directories", "/inodes", "/intents"}
		}
		for _, directory := range directories {
			names, listErr := local.List(directory)
			err = errors.Join(err, listErr)
			for _, name := range names {
				if directory == "/intents" || !slices.Contains(reachableIDs, name) {
					leaks = append(leaks, path.Join(stripefs.GetServerName(server), directory, name))
				}
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return leaks
}

func TestRecoveryLeavesNoOrphans(t *testing.T) {
	leakCount := 0
	for seed := range uint64(6) {
		graph, err := persistence.Build(
			stripefstest.Record(t, workload.Options{MetadataModel: "unordered", Seed: seed}, newRacingProgram(seed)),
		)
		if err != nil {
			t.Fatal(err)
		}
		builder, random := image.NewBuilder(graph), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			disks := builder.Build(stripefstest.DrawCrash(graph, random)).GetDisks()
			leakCount += len(listLeaks(t, disks))
			if err := stripefs.Recover(disks); err != nil {
				t.Fatal(err)
			}
			if leaks := listLeaks(t, disks); len(leaks) > 0 {
				t.Fatalf("seed %d: recovery left %q", seed, leaks)
			}
		}
	}
	if leakCount == 0 {
		t.Error("no crash left an orphan")
	}
}

// TestRecoveryDiskCalls shows every change and sync that Recover makes, for each distinct result of
// a process kill.
func TestRecoveryDiskCalls(t *testing.T) {
	script, err := workload.ReadScript(t.Context(), "testdata/operations.star")
	requireNoError(t, err)
	var text strings.Builder
	for _, model := range []string{"ext4-ordered", "posix"} {
		recorded, err := workload.Record(t.Context(), script, workload.Options{MetadataModel: model, StorageModel: model})
		requireNoError(t, err)
		graph, err := persistence.Build(recorded)
		requireNoError(t, err)
		builder, crash, isShown := image.NewBuilder(graph), graph.NewSet(), map[string]bool{}
		for index, event := range recorded.Events {
			for node, end := graph.GetPersistNodes(int32(index)); node < end; node++ {
				crash.Add(node)
			}
			if calls := formatRecoveryCalls(t, builder.Build(crash).GetDisks()); !isShown[calls] {
				isShown[calls] = true
				heading := fmt.Sprintf("%s, kill after %s %s %s", model, recorded.Processes[event.Process], event.Op, event.Path)
				text.WriteString(strings.TrimSpace(heading) + calls + "\n")
			}
		}
	}
	compareGolden(t, "testdata/recovery.golden", text.String())
}

// formatRecoveryCalls returns one line for consecutive equal calls, with their servers.
func formatRecoveryCalls(t *testing.T, disks []disk.Disk) string {
	var text strings.Builder
	var previous disk.Call
	for server, local := range disks {
		disks[server] = &disk.Observed{Inner: local, Observe: func(call disk.Call) {
			size, _ := local.GetSize(call.Path)
			if !call.IsWrite && !strings.Contains(strings.ToLower(call.Method), "sync") || call.Method == "Trim" && size <= call.Offset {
				return
			}
			if call != previous {
				line := fmt.Sprintf("%s %s %s", call.Method, call.Path, call.Argument)
				if call.Method == "Trim" || call.Method == "WriteAt" {
					line += fmt.Sprint("at ", call.Offset)
				}
				fmt.Fprintf(&text, "\n    %s, servers", strings.TrimSpace(line))
			}
			previous = call
			fmt.Fprint(&text, " ", server)
		}}
	}
	requireNoError(t, stripefs.Recover(disks))
	return text.String()
}
