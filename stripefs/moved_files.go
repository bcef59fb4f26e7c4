package stripefs

import (
	"fmt"

	"lakemoor.example/crashcut/sdk/disk"
)

// A file's layout is only in its entry, which an earlier copy of the destination of a move lacks. So on a server from StartProcess,
// the source of a move between the metadata servers keeps the entry as the entryAttribute of movedPath/ID.
const movedPath = "/moved"

func getMovedPath(id ID) string { return getObjectPath(movedPath+"/", id) }

// updateMovedFiles precedes the request in. Its changes need no undo, because an entry is immutable and a record is no name.
func (s *restartableServer) updateMovedFiles(in *request) error {
	if s.countsSyncs && in.Operation == opRemoveInode {
		_ = s.disk.Unlink(getMovedPath(in.ID)) // AcceptDisks removes the remaining records.
	}
	if !s.countsSyncs || in.Operation != opWriteIntent || in.NewID.GetServer() == s.index {
		return nil
	}
	entry, err := readEntry(s.disk, in.ID, in.Name)
	if err != nil || entry.Kind != disk.File {
		return err
	}
	localPath := getMovedPath(entry.ID)
	return runSteps(
		func() error { return ignoreExisting(s.disk.Mkdir(movedPath)) },
		func() error { return ignoreExisting(s.disk.Create(localPath)) },
		func() error { return s.disk.SetAttribute(localPath, entryAttribute, entry.String()) },
		func() error { return s.disk.Fsync(localPath) },
		func() error { return s.disk.Fsync(movedPath) },
		func() error { return s.disk.Fsync("/") },
	)
}

// visitMovedFiles calls visit for each record of both metadata servers. The entry of an incomplete one is zero.
func visitMovedFiles(disks []disk.Disk, visit func(local disk.Disk, localPath string, entry Entry) error) error {
	for server, local := range disks[:MetadataServerCount] {
		names, err := local.List(movedPath)
		err = ignoreNotFound(err)
		for index := 0; err == nil && index < len(names); index++ {
			var text string
			var entry Entry
			localPath := movedPath + "/" + names[index]
			err = runSteps(
				func() (err error) { text, err = readAttribute(local, localPath, entryAttribute); return err },
				func() (err error) { entry, err = ParseEntry(text); return err },
				func() error { return visit(local, localPath, entry) },
			)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	return nil
}

// collectMovedFiles follows Recover, and removes the records of the files that have no name.
func collectMovedFiles(disks []disk.Disk) error {
	graph, err := readNameGraph(disks)
	if err != nil {
		return err
	}
	return visitMovedFiles(disks, func(local disk.Disk, localPath string, entry Entry) error {
		if graph.reachable[entry.ID] {
			return nil
		}
		return local.Unlink(localPath)
	})
}
