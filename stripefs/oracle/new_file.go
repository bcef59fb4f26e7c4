package oracle

import (
	"errors"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// newFilePhase adds names that no other phase expects, so it runs last. Its first task
// creates files, and spawns one task for the data of each, keyed by its entry.
const newFilePhase = "oracle-new-files"

// probeDirectoryLimit bounds the directories that are made to get one on each metadata server.
const probeDirectoryLimit = 4 * stripefs.MetadataServerCount

// newFileLabel stands for the names of the new files in failures. They are not the user's.
const newFileLabel = "(a file created after recovery)"

func (h *history) buildNewFilePhase() task.Phase {
	return task.Phase{Name: newFilePhase, Layer: task.Filesystem, Keys: []string{""}, Run: func(context task.Context, key string) error {
		if key != "" {
			return h.checkNewFileData(context, key)
		}
		return attributeToStart(wrapError(judge{history: h, context: context}.checkNewFiles(), damageNewFile, newFileLabel))
	}}
}

// checkNewFiles creates a file on each metadata server, because each allocates identities.
func (j judge) checkNewFiles() error {
	name := "new-after-recovery"
	for j.root.children[name] != nil || j.root.children[name+".file"] != nil {
		name += "+"
	}
	client := stripefs.NewClient(j.newLocalRank(j.context))
	directoryPath, directory := "", stripefs.RootID
	isServerChecked := map[int]bool{}
	for depth := range probeDirectoryLimit {
		if !isServerChecked[directory.GetServer()] {
			isServerChecked[directory.GetServer()] = true
			if err := j.checkNewFile(client, directoryPath+"/"+name+".file"); err != nil {
				return err
			}
		}
		if len(isServerChecked) == stripefs.MetadataServerCount {
			break
		}
		directoryPath += "/" + name
		makeDirectory := client.Mkdir
		if depth >= stripefs.MetadataServerCount { // The build's own placement avoids a server.
			makeDirectory = func(name string) (stripefs.Change, error) {
				return client.MkdirOnServer(name, depth%stripefs.MetadataServerCount)
			}
		}
		change, err := makeDirectory(directoryPath)
		if err != nil {
			return err
		}
		if err := j.checkNewIdentity(change.Entry); err != nil {
			return err
		}
		directory = change.Entry.ID
		names, err := client.List(directory)
		if err != nil {
			return err
		}
		if len(names) > 0 {
			return newFailure(damageNewFile, newFileLabel, "an empty directory", "names from before the crash")
		}
	}
	return nil
}

func (j judge) checkNewIdentity(created stripefs.Entry) error {
	if existing := j.objects[uint64(created.ID)]; existing != nil && j.isReached(existing) {
		return newIdentityFailure(existing.path)
	}
	return nil
}

func newIdentityFailure(existingPath string) error {
	failure := newFailure(damageNewFile, existingPath, "a new identity for a file created after recovery", "the identity of this file")
	return attributeToStart(failure)
}

// checkNewFile creates a file on all storage servers, and requires that it is empty.
func (j judge) checkNewFile(client *stripefs.Client, filePath string) error {
	change, err := client.Create(filePath, stripefs.Layout{StripeCount: stripefs.StorageServerCount, StripeSize: stripefs.StripeAlignment})
	if err != nil {
		return err
	}
	handle := change.Entry
	if err := j.checkNewIdentity(handle); err != nil {
		return err
	}
	size, err := client.GetSize(handle)
	if err != nil {
		return err
	}
	if size != 0 {
		return newFailure(damageNewFile, newFileLabel, describeSize(0), "the size of a file from before the crash")
	}
	j.context.Spawn(newFilePhase, handle.String())
	return nil
}

// checkNewFileData requires that a new file reads as zeros if it is extended.
func (h *history) checkNewFileData(context task.Context, key string) error {
	handle, err := stripefs.ParseEntry(key)
	if err != nil {
		return err
	}
	context.ForEach(handle.Layout.StripeCount, func(context task.Context, stripe int) error {
		storedEnd, err := findStoredEnd(context, handle, stripe, 0)
		if storedEnd == 0 || err != nil {
			return wrapError(err, damageNewFile, newFileLabel)
		}
		isZero, err := h.isZeroBeyond(context, handle, storedEnd, "start", func(task.Context, int64) (bool, error) { return false, nil })
		if isZero || err != nil {
			return wrapError(err, damageNewFile, newFileLabel)
		}
		failure := newFailure(damageNewFile, newFileLabel, "zeros when it is extended", "the data of a file from before the crash")
		return attributeToStart(failure)
	})
	return nil
}

// attributeToStart names the start of the servers as the cause of a failure that needs no lost operation.
func attributeToStart(err error) error {
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && failure.Site.Function == "" {
		failure.IsSiteTentative = true
	}
	return attributeError(err, stripefs.StartServer)
}
