package oracle

import (
	"path"
	"slices"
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
	return task.Phase{Name: spacePhase, Layer: task.Filesystem, Keys: []string{""}, Run: run}
}

// listOwnedPaths returns the local names that the trace has made for its files and directories.
func (h *history) listOwnedPaths() (paths []ownedPath) {
	owners, isListed := map[string]*object{}, map[localPath]bool{}
	for _, owner := range h.objectList[1:] {
		owners[stripefs.ID(owner.id).String()] = owner
	}
	isUserName := map[string]bool{} // Such a name may look like an ID.
	for _, entry := range h.locations {
		isUserName[path.Base(entry.path)] = true
	}
	isSeparator := func(character rune) bool { return character == '.' || character == '-' || character == '_' }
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
			fields := strings.FieldsFunc(path.Base(made.path), isSeparator)
			if field := slices.IndexFunc(fields, func(field string) bool { return owners[field] != nil }); field >= 0 {
				isListed[made], paths = true, append(paths, ownedPath{made, owners[fields[field]]})
			}
		}
	}
	return paths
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
