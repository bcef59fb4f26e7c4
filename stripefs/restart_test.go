package stripefs_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected %q", err, expected)
	}
}

// unsyncedDisk skips the syncs of a real directory, which would only slow a test down.
type unsyncedDisk struct{ disk.Disk }

func (unsyncedDisk) Fsync(string) error     { return nil }
func (unsyncedDisk) Fdatasync(string) error { return nil }
func (unsyncedDisk) Syncfs() error          { return nil }

func newEmptyDisks(t *testing.T, count int) []disk.Disk {
	disks := make([]disk.Disk, count)
	for server := range disks {
		local, err := disk.OpenDirectory(t.TempDir())
		requireNoError(t, err)
		t.Cleanup(func() { _ = local.Close() })
		disks[server] = unsyncedDisk{local}
	}
	return disks
}

// handlerNetwork calls the servers directly.
type handlerNetwork struct {
	wire.Network
	handlers []wire.Handler
}

func (n handlerNetwork) Exchange(requests []wire.Request) (responses [][]byte, err error) {
	responses = make([][]byte, len(requests))
	for index := 0; index < len(requests) && err == nil; index++ {
		responses[index], err = n.handlers[requests[index].Server](requests[index].Message)
	}
	return responses, err
}

func startMembers(t *testing.T, disks []disk.Disk) (network handlerNetwork) {
	for server, local := range disks {
		handler, err := stripefs.StartMember(server, local, new(wire.LocalCluster), "posix", rand.Text())
		requireNoError(t, err)
		network.handlers = append(network.handlers, handler)
	}
	return network
}

func writeFile(network wire.Network) error {
	client := stripefs.NewClient(network)
	created, err := client.Create("/file", stripefs.Layout{StripeCount: 2, StripeSize: stripefs.StripeAlignment})
	if err != nil {
		return err
	}
	return client.Write(created.Entry, make([]byte, 2*stripefs.StripeAlignment), 0)
}

type killSignal struct{}

// runUntilKill ends function before its disk call with the given index, and reports whether it made that call.
func runUntilKill(disks []disk.Disk, writeIndex int, function func([]disk.Disk)) (isKilled bool) {
	observed := make([]disk.Disk, len(disks))
	for server := range disks {
		observed[server] = &disk.Observed{Inner: disks[server], Observe: func(call disk.Call) {
			if call.IsWrite && server <= stripefs.MetadataServerCount {
				if writeIndex--; writeIndex < 0 {
					panic(killSignal{})
				}
			}
		}}
	}
	defer func() {
		if value := recover(); value == (killSignal{}) {
			isKilled = true
		} else if value != nil {
			panic(value)
		}
	}()
	function(observed)
	return false
}

func hasActivatedServer(disks []disk.Disk) bool {
	record, _ := disks[0].GetAttribute("/format", "user.boot")
	return strings.Contains(record, `"needs_repair":true`)
}

func TestClusterStartsAfterKillDuringFirstStart(t *testing.T) {
	useCluster := func(disks []disk.Disk) { requireNoError(t, writeFile(startMembers(t, disks))) }
	for writeIndex, isKilled := 0, true; isKilled; writeIndex++ {
		for _, runsRecovery := range []bool{false, true} {
			disks := newEmptyDisks(t, stripefs.ServerCount)
			if isKilled = runUntilKill(disks, writeIndex, useCluster); runsRecovery {
				requireNoError(t, stripefs.Recover(disks))
				useCluster(disks)
			} else if !hasActivatedServer(disks) {
				requireNoError(t, stripefs.NewClient(startMembers(t, disks)).SyncAll())
			} else {
				requireError(t, stripefs.NewClient(startMembers(t, disks)).SyncAll(), "stripefs recover")
			}
		}
	}
}

func TestServerSyncsItsDiskUnlessItWasRecovered(t *testing.T) {
	disks := newEmptyDisks(t, stripefs.ServerCount)
	requireNoError(t, writeFile(startMembers(t, disks)))
	countSyncs := func() (count int) {
		for server, local := range disks {
			_, err := stripefs.StartServer(server, &disk.Observed{Inner: local, Observe: func(call disk.Call) {
				if call.Method == "Syncfs" {
					count++
				}
			}}, nil, "posix")
			requireNoError(t, err)
		}
		return count
	}
	counts := []int{countSyncs()}
	requireNoError(t, stripefs.Recover(disks))
	counts = append(counts, countSyncs(), countSyncs())
	if expected := []int{stripefs.ServerCount, 0, stripefs.ServerCount}; !slices.Equal(counts, expected) {
		t.Errorf("%v servers synced after a kill, a recovery and another kill, expected %v", counts, expected)
	}
}

func TestMisplacedServersAreRefused(t *testing.T) {
	newUsedDisks := func() []disk.Disk {
		disks := newEmptyDisks(t, stripefs.ServerCount)
		requireNoError(t, writeFile(startMembers(t, disks)))
		return disks
	}
	disks, otherDisks := newUsedDisks(), newUsedDisks()
	// A cluster that only StartServer has used has no ID.
	unjoinedDisks := newEmptyDisks(t, stripefs.ServerCount)
	var unjoined handlerNetwork
	for server, local := range unjoinedDisks {
		handler, err := stripefs.StartServer(server, local, nil, "posix")
		requireNoError(t, err)
		unjoined.handlers = append(unjoined.handlers, handler)
	}
	requireNoError(t, writeFile(unjoined))
	replaceDisk := func(disks []disk.Disk, server int, replacement disk.Disk) []disk.Disk {
		return slices.Replace(slices.Clone(disks), server, server+1, replacement)
	}
	for _, server := range []int{0, 1, 7} {
		for _, original := range [][]disk.Disk{disks, unjoinedDisks} {
			replaced := replaceDisk(original, server, newEmptyDisks(t, 1)[0])
			requireError(t, stripefs.Recover(replaced), `format version is ""`)
			requireError(t, writeFile(startMembers(t, replaced)), stripefs.GetServerName(server)+" runs on a new directory")
			requireError(t, stripefs.Recover(replaced), stripefs.GetServerName(server)+" runs on a new directory")
		}
		mixed := replaceDisk(disks, server, otherDisks[server])
		requireError(t, writeFile(startMembers(t, mixed)), "belong to different clusters")
		requireError(t, stripefs.Recover(mixed), "belong to different clusters")

		swapped := startMembers(t, disks)
		swapped.handlers[server], swapped.handlers[9] = swapped.handlers[9], swapped.handlers[server]
		requireError(t, writeFile(swapped), fmt.Sprintf("address %d is that of storage7", server+1))

		_, err := stripefs.StartMember(server, disks[9], nil, "posix", rand.Text())
		requireError(t, err, "the directory belongs to storage7")
		requireError(t, stripefs.Recover(replaceDisk(disks, server, disks[9])), "the directory belongs to storage7")
	}
	for _, original := range [][]disk.Disk{disks, unjoinedDisks} {
		requireNoError(t, stripefs.Recover(original))
		requireNoError(t, writeFile(startMembers(t, original)))
	}
}

func TestForeignDisksAreRefused(t *testing.T) {
	disks := newEmptyDisks(t, stripefs.ServerCount)
	requireNoError(t, disks[0].Create("/notes"))
	requireError(t, stripefs.Recover(disks), `metadata0: format version is ""`)
	_, err := stripefs.StartServer(2, disks[0], nil, "ext4-ordered")
	requireError(t, err, `format version is ""`)

	_, err = stripefs.StartServer(2, disks[1], nil, "ext4-ordered")
	requireNoError(t, err)
	requireNoError(t, disks[1].Create("/chunks/100000000"))
	_, err = stripefs.StartServer(2, disks[1], nil, "posix")
	requireError(t, err, "the model exposes stale data")
	requireNoError(t, disks[1].SetAttribute("/format", "user.version", "stripefs-0"))
	_, err = stripefs.StartServer(2, disks[1], nil, "ext4-ordered")
	requireError(t, err, `format version is "stripefs-0"`)
}
