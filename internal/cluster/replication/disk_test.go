package replication

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func newEntries(term, first, last uint64) (entries []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: fmt.Appendf(nil, "payload-%d-%d;", term, index)})
	}
	return entries
}

func TestDiskKeepsEachUpdate(t *testing.T) {
	directory := t.TempDir()
	steps := []struct {
		update   Update
		snapshot Position
		entries  []*raftpb.Entry
	}{
		{Update{Entries: newEntries(1, 1, 900)}, Position{}, newEntries(1, 1, 900)},
		{Update{Entries: newEntries(2, 500, 600)}, Position{}, append(newEntries(1, 1, 499), newEntries(2, 500, 600)...)},
		{Update{Snapshot: Position{2, 550}}, Position{2, 550}, newEntries(2, 551, 600)},
		{Update{}, Position{2, 550}, newEntries(2, 551, 600)},
		{Update{Snapshot: Position{3, 560}, DiscardsLog: true, Entries: newEntries(3, 561, 562)}, Position{3, 560}, newEntries(3, 561, 562)},
	}
	disk, state, err := OpenDisk(directory, "cluster")
	requireNoError(t, err)
	if len(state.Members) != 0 {
		t.Fatalf("an empty directory has the members %v", state.Members)
	}
	for index, step := range steps {
		step.update.Slot, step.update.Members, step.update.HardState = 1, []Member{
			{Address: "a"},
			{Nonce: 1 << 63},
			{},
		}, HardState{
			Term: uint64(index),
			Vote: 2,
		}
		if step.update.Snapshot.Index > 0 {
			requireNoError(t, disk.WriteSnapshot(Snapshot{step.snapshot, fmt.Append(nil, step.snapshot)}))
		}
		requireNoError(t, disk.Save(step.update))
		requireNoError(t, disk.Close())
		disk, state, err = OpenDisk(directory, "cluster")
		requireNoError(t, err)
		if state.Slot != 1 || !slices.Equal(state.Members, step.update.Members) || state.HardState != step.update.HardState ||
			state.Snapshot.Position != step.snapshot ||
			step.snapshot.Index > 0 && string(state.Snapshot.Data) != fmt.Sprint(step.snapshot) ||
			!slices.EqualFunc(state.Entries, step.entries, func(a, b *raftpb.Entry) bool { return bytes.Equal(a.Data, b.Data) }) {
			t.Fatalf("step %d: state is %.300v", index, fmt.Sprint(state))
		}
	}
	requireNoError(t, disk.Close())
	if paths, _ := filepath.Glob(filepath.Join(directory, "snapshot-*")); len(paths) != 1 {
		t.Errorf("the snapshot files are %v, expected one", paths)
	}
}

func TestDiskSurvivesInterruptedCreation(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, logFileName+temporarySuffix), make([]byte, 4096), 0o600))
	disk, _, err := OpenDisk(directory, "cluster")
	requireNoError(t, err)
	requireNoError(t, disk.Close())
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != logFileName {
		t.Errorf("the directory has %v, expected only %s", entries, logFileName)
	}
}

func TestDiskDetectsCorruption(t *testing.T) {
	for _, pattern := range []string{logFileName, "snapshot-*"} {
		directory := t.TempDir()
		disk, _, err := OpenDisk(directory, "cluster")
		requireNoError(t, err)
		requireNoError(t, disk.WriteSnapshot(Snapshot{Position{1, 5}, []byte("payload")}))
		requireNoError(t, disk.Save(Update{Members: make([]Member, 1), Snapshot: Position{1, 5}, Entries: newEntries(1, 6, 9)}))
		requireNoError(t, disk.Close())
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		data, err := os.ReadFile(paths[0])
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(paths[0], bytes.ReplaceAll(data, []byte("payload"), []byte("paylOad")), 0o600))
		if _, _, err := OpenDisk(directory, "cluster"); err == nil || !strings.Contains(err.Error(), "checksum") ||
			!strings.Contains(err.Error(), directory) {
			t.Errorf("corrupt %s: error is %v, expected a checksum mismatch that names the directory", pattern, err)
		}
	}
}

func TestDamagedPageNamesTheRemedy(t *testing.T) {
	directory, entries, pageSize := t.TempDir(), newEntries(1, 1, 300), os.Getpagesize()
	disk, _, err := OpenDisk(directory, "cluster")
	requireNoError(t, err)
	requireNoError(t, disk.Save(Update{Members: make([]Member, 1), Entries: entries}))
	requireNoError(t, disk.Close())
	intact, err := os.ReadFile(filepath.Join(directory, logFileName))
	requireNoError(t, err)
	for offset := 2 * pageSize; offset < len(intact); offset += pageSize { // bbolt falls back from one meta page to the other.
		copies := [][]byte{intact[:offset], slices.Concat(intact[:offset], make([]byte, pageSize), intact[offset+pageSize:])}
		for fieldOffset := range pageHeaderBytes + elementBytes {
			if intact[offset] != 0 { // The page has been used.
				copies = append(copies, slices.Clone(intact))
				copies[len(copies)-1][offset+fieldOffset] ^= 1
			}
		}
		for _, damaged := range copies {
			requireNoError(t, os.WriteFile(filepath.Join(directory, logFileName), damaged, 0o600))
			disk, state, err := OpenDisk(directory, "cluster")
			if err == nil {
				requireNoError(t, disk.Close())
			}
			if len(state.Entries) != len(entries) && !strings.Contains(fmt.Sprint(err), "remove this directory") {
				t.Errorf("damage at offset %d gives %d entries and the error %v", offset, len(state.Entries), err)
			}
		}
	}
}

func TestCheckFilesDetectsEachMissingOrReplacedFile(t *testing.T) {
	disk, _, err := OpenDisk(t.TempDir(), "cluster")
	requireNoError(t, err)
	defer disk.Close()
	for _, position := range []Position{{1, 1}, {1, 2}} {
		requireNoError(t, disk.CheckFiles())
		requireNoError(t, disk.WriteSnapshot(Snapshot{position, nil}))
		requireNoError(t, disk.Save(Update{Snapshot: position}))
	}
	logPath := filepath.Join(disk.directory, logFileName)
	for _, path := range []string{disk.getSnapshotPath(disk.snapshot), logPath} {
		requireNoError(t, disk.CheckFiles())
		if requireNoError(t, os.Rename(path, path+".moved")); disk.CheckFiles() == nil {
			t.Errorf("no error without %s", path)
		}
		requireNoError(t, os.Rename(path+".moved", path))
	}
	requireNoError(t, os.Remove(logPath))
	if requireNoError(t, os.WriteFile(logPath, nil, 0o600)); disk.CheckFiles() == nil {
		t.Errorf("no error with another file at %s", logPath)
	}
}
