package oracle

import (
	"path"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// spacePhase requires that recovery has reclaimed every object that no name reaches.
const spacePhase = "oracle-space"

// ownedPath is a local file or directory whose name holds the ID of owner.
type ownedPath struct {
	localPath
	owner *object
}

func (h *history) buildSpacePhase() task.Phase {
	paths := h.listOwnedPaths()
	run := func(context task.Context, _ string) error {
		context.ForEach(len(paths), func(context task.Context, index int) error {
			return judge{history: h, context: context}.checkReclaimed(paths[index])
		})
		return nil
	}
	return task.Phase{Name: spacePhase, Layer: task.Filesystem, IsIndependent: true, Keys: []string{""}, Run: run}
}

// listOwnedPaths returns the local names that the trace has made for its files and directories.
func (h *history) listOwnedPaths() (paths []ownedPath) {
	isListed := map[localPath]bool{}
	isUserName := map[string]bool{} // Such a name may look like an ID.
	for _, entry := range h.locations {
		isUserName[path.Base(entry.path)] = true
	}
	for _, events := range [][]trace.Event{h.trace.Setup, h.trace.Events} {
		for index := range events {
			event := &events[index]
			made := localPath{int(event.Process), event.NewPath}
			if event.Op == trace.Create || event.Op == trace.Mkdir {
				made.path = event.Path
			}
			if made.path == "" || isListed[made] || isUserName[path.Base(made.path)] {
				continue
			}
			if owner := h.findOwner(made.path); owner != nil {
				isListed[made], paths = true, append(paths, ownedPath{made, owner})
			}
		}
	}
	return paths
}

// findOwner returns the object, other than the root, whose ID is a part of the last name in a local path, or nil.
func (h *history) findOwner(name string) *object {
	for field := range strings.FieldsFuncSeq(path.Base(name), func(character rune) bool { return strings.ContainsRune(".-_", character) }) {
		if id, err := strconv.ParseUint(field, 16, 64); err == nil && h.objects[id] != nil && h.objects[id] != h.root {
			return h.objects[id]
		}
	}
	return nil
}

func (j judge) checkReclaimed(owned ownedPath) error {
	if j.isReached(owned.owner) {
		return nil
	}
	if kind, err := j.context.GetDisk(owned.server).GetKind(owned.path); kind == disk.Absent || err != nil {
		return err
	}
	found := owned.path + " on " + stripefs.GetServerName(owned.server)
	return attributeError(newFailure(damageSpaceLeak, owned.owner.path, "no stored data without a name", found), stripefs.GetRecoveryPhases)
}
