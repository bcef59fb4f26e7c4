package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
)

// scenarioSaves is what the ranks of a scenario have saved.
type scenarioSaves struct {
	// lastSteps has, by ID, the step whose Save has last created, written or moved an object.
	lastSteps map[uint64]int64
	data      map[savedRankKey][]byte
}

type savedRankKey struct {
	step int64
	rank int
}

// addCall follows each call of rank in the Save of step.
func (s *scenarioSaves) addCall(step int64, rank int, call *record.Call) {
	if s.lastSteps == nil {
		s.lastSteps, s.data = map[uint64]int64{}, map[savedRankKey][]byte{}
	}
	switch call.Name {
	case "create", "mkdir", "write", "rename":
		s.lastSteps[call.FileID] = step
	case "checkpoint":
		s.data[savedRankKey{step, rank}] = call.Data
	}
}

// checkListedExtents requires that ReadExtent gives each rank of each listed step of the scenario its data, or else the stored form of
// that. The contract calls only Restore for intact extents.
func (r *checkpointRestart) checkListedExtents(client *stripefs.Client) error {
	if _, hasReader := any(new(checkpoint.Step)).(stepReader); hasReader {
		return nil
	}
	listed, _ := checkpoint.ListSteps(client, r.directory.path)
	for _, step := range listed {
		for rank := range step.Sizes {
			saved, isSaved := r.saves.data[savedRankKey{step.Number, rank}]
			if !isSaved {
				continue
			}
			extent := step.GetExtent(r.directory.path, rank)
			data, err := checkpoint.ReadExtent(client, extent)
			if err == nil && !bytes.Equal(data, saved) && !holdsExtent(client, extent, data) {
				expected := fmt.Sprintf("the %d bytes that rank %d saved in step %d", len(saved), rank, step.Number)
				err = newFailure(damageCheckpointCorrupt, extent.Path, expected, fsview.MismatchContent)
			}
			if err != nil {
				return attributeError(wrapError(err, damageRestoreFailed, extent.Path), checkpoint.ReadExtent)
			}
		}
	}
	return nil
}

func holdsExtent(client *stripefs.Client, extent checkpoint.Extent, data []byte) bool {
	opened, err := client.Open(extent.Path)
	stored, readErr := client.ReadAll(opened.Entry, extent.Offset, extent.Length)
	return cmp.Or(err, readErr) == nil && bytes.Equal(stored, data)
}

// checkLeftovers requires that the directories which hold the data of firstStep and of the next one, both beyond keep, do not both remain.
// A library may keep other names, such as a record of each step.
func (r *checkpointRestart) checkLeftovers(session *stripefs.Session, firstStep int64) error {
	client, tree := session.GetClient(), newSnapshot()
	root, err := client.LookupPath(r.directory.path)
	listed, listErr := checkpoint.ListSteps(client, r.directory.path)
	isListed := func(step checkpoint.Step) bool { return step.Number == firstStep || step.Number == firstStep+1 }
	if cmp.Or(err, listErr) != nil || slices.ContainsFunc(listed, isListed) || tree.addDirectory(client, r.directory.path, root) != nil {
		return nil
	}
	getDataDirectory := func(number int64) string {
		step := savedStep{number: number, layout: r.getLastStep().layout, ranks: r.getLastStep().ranks}
		return path.Dir(step.getDataPath(r.directory.path, 0))
	}
	if getDataDirectory(firstStep) == getDataDirectory(firstStep+1) {
		return nil
	}
	leftovers := map[int64]string{}
	for _, name := range slices.Sorted(maps.Keys(tree.entries)) {
		entry := tree.entries[name]
		step, isChanged := r.saves.lastSteps[uint64(entry.ID)]
		if !isChanged || step > firstStep+1 || !containsPath(getDataDirectory(step), name) {
			continue
		}
		if entry.Kind == disk.File && session.Unlink(name) == nil || entry.Kind == disk.Directory && session.Rmdir(name) == nil {
			leftovers[step] = name
		}
	}
	if len(leftovers) < 2 {
		return nil
	}
	for rank := range session.GetRankCount() {
		if restored, _, err := checkpoint.Restore(client, r.directory.path, rank); restored == nil || err != nil {
			return nil // The latest step depends on one of them.
		}
	}
	return attributeError(newFailure(damageStepNotPruned, leftovers[firstStep], "no name of a step that keep excludes", "this one"), checkpoint.Save)
}
