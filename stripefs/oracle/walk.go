package oracle

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// The phases of the file system's contract, in order.
const (
	// walkPhase has one task per directory entry. It fills the tables of names.go and spawns the
	// tasks of the later phases by identity, so that a file's names share one task for its data.
	walkPhase     = "oracle-walk"
	contractPhase = "oracle-contract"
)

// The kinds of task in walkPhase.
const (
	rootTask  = 'r'
	entryTask = 'e' // directory index, depth; name
)

// The kinds of task in contractPhase.
const (
	occupantTask     = 'o' // location index, object index
	absentEntryTask  = 'v' // location index
	existenceTask    = 'x' // object index
	sizeTask         = 's' // object index; entry
	dataTask         = 'd' // object index; entry
	longReadTask     = 'r' // object index; entry
	boundaryReadTask = 'y' // object index; entry
	listingTask      = 'l' // object index
)

func (h *history) buildContractPhases() []task.Phase {
	var keys []string
	for _, entry := range h.locations {
		keys = append(keys, encodeKey(absentEntryTask, "", int64(entry.index)))
	}
	phases := []task.Phase{{Name: walkPhase, Layer: task.Filesystem, IsPrerequisite: true, Keys: []string{encodeKey(rootTask, "")}, Run: h.runWalkTask}}
	var existenceKeys []string
	for _, target := range h.objectList[1:] {
		if !target.removals.isAlwaysMet {
			existenceKeys = append(existenceKeys, encodeKey(existenceTask, "", int64(target.index)))
		}
	}
	keys = slices.Concat(keys, existenceKeys)
	for _, target := range h.objectList {
		for kind, probe := range target.listings {
			if probe.nameCount > 0 && (kind == syncedListing || probe.nameCount > target.listings[syncedListing].nameCount) {
				keys = append(keys, encodeKey(listingTask, "", int64(target.index), int64(kind)))
			}
		}
	}
	run := func(context task.Context, key string) error {
		return judge{history: h, context: context}.runTask(decodeKey(key))
	}
	phases = append(phases, task.Phase{Name: contractPhase, Layer: task.Filesystem, IsIndependent: true, Keys: keys, Run: run})
	if h.contract == causalContract {
		phases = append(phases, h.buildCausalPhase())
	}
	return phases
}

func (h *history) runWalkTask(context task.Context, encodedKey string) error {
	key := decodeKey(encodedKey)
	if key.kind == rootTask {
		return h.spawnEntries(context, h.root, 0)
	}
	directory, depth, name := h.objectList[key.numbers[0]], key.numbers[1], key.text
	entry := directory.children[name]
	if entry == nil {
		return newFailure(damageUnknownName, path.Join(directory.path, name), "no such name", "a name that no call made")
	}
	recovered, err := stripefs.NewLocalClient(context).Lookup(stripefs.ID(directory.id), name)
	if err != nil {
		return wrapError(err, damageUnreadable, entry.path)
	}
	if recovered.Kind == disk.Absent {
		return newFailure(damageUnreadable, entry.path, "a listed name that can be opened", "no such file or directory")
	}
	target := h.objects[uint64(recovered.ID)]
	if target == nil {
		target = judge{history: h, context: context}.findAnonymousObject(entry, recovered.Kind == disk.Directory)
	}
	if target == nil || !entry.canHold(target) || target.isDirectory != (recovered.Kind == disk.Directory) {
		return newFailure(damageUnknownName, entry.path, "a file or directory that has had this name", "another one")
	}
	recordEntry(context, entry, target)
	context.Spawn(contractPhase, encodeKey(occupantTask, "", int64(entry.index), int64(target.index)))
	if target.isDirectory {
		return h.spawnEntries(context, target, depth+1)
	}
	if h.contract == causalContract {
		recordLayout(context, target, recovered.Layout)
	}
	context.Spawn(contractPhase, encodeKey(sizeTask, recovered.String(), int64(target.index)))
	if target.readProbes != nil {
		context.Spawn(contractPhase, encodeKey(longReadTask, recovered.String(), int64(target.index)))
	}
	if target.isBoundaryProbe {
		context.Spawn(contractPhase, encodeKey(boundaryReadTask, recovered.String(), int64(target.index)))
	}
	if target.content.writtenEnd > 0 {
		context.Spawn(contractPhase, encodeKey(dataTask, recovered.String(), int64(target.index)))
	}
	return nil
}

// spawnEntries ends the walk at a depth that only a cycle reaches. A cycle gives a directory two
// names, which checkOccupant reports.
func (h *history) spawnEntries(context task.Context, directory *object, depth int64) error {
	if depth >= int64(h.directoryCount) {
		return nil
	}
	err := stripefs.SpawnForEachEntry(context, walkPhase, encodeKey(entryTask, "", int64(directory.index), depth), stripefs.ID(directory.id))
	return wrapError(err, damageUnreadable, directory.path)
}

// runTask runs a task of contractPhase.
func (j judge) runTask(key decodedKey) error {
	switch key.kind {
	case occupantTask:
		return j.checkOccupant(j.locations[key.numbers[0]], j.objectList[key.numbers[1]])
	case absentEntryTask:
		return j.checkAbsentEntry(j.locations[key.numbers[0]])
	case listingTask:
		directory := j.objectList[key.numbers[0]]
		return wrapError(j.checkListing(directory, key.numbers[1]), damageUnreadable, directory.path)
	case existenceTask:
		return j.checkExistence(j.objectList[key.numbers[0]])
	}
	file := j.objectList[key.numbers[0]]
	handle, err := stripefs.ParseEntry(key.text)
	if err != nil {
		return err
	}
	j.context.SetSource(file.source)
	switch key.kind {
	case sizeTask:
		err = j.checkFileSize(file, handle)
	case dataTask:
		j.checkFileData(file, handle)
	case longReadTask:
		err = j.checkLongReads(file, handle)
	case boundaryReadTask:
		j.checkBoundaryReads(file, handle)
	}
	return wrapError(err, damageUnreadable, file.path)
}
