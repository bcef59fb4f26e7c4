package persistence

import (
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// btrfs persists the names of a synced inode in a log that overrides the committed tree. A call that
// removes such a name drops it from the log, so the committed entry can be visible again.

// updateFormerEntries applies a call to formerEntries.
func (s *splitter) updateFormerEntries(event *trace.Event, operands trace.Operands) {
	switch event.Op {
	case trace.Unlink, trace.Rmdir:
		s.addFormerEntry(operands.Directory, operands.Name, operands.Inode)
	case trace.Rename:
		if live := &s.inodes[operands.Inode]; live.firstParent == 0 && operands.Replaced != operands.Inode && s.graph.inodes[operands.Inode].Kind == disk.Directory {
			live.firstParent, live.firstName = operands.Directory, operands.Name
		}
		if operands.Replaced != 0 && operands.Replaced != operands.Inode {
			s.addFormerEntry(operands.NewDirectory, operands.NewName, operands.Replaced)
		}
	case trace.Link:
		delete(s.inodes[operands.NewDirectory].formerEntries, operands.NewName)
	case trace.Fsync, trace.Fdatasync:
		s.inodes[operands.Inode].formerEntries = nil
	case trace.Syncfs:
		for _, directory := range s.reusedDirectories[event.Process] {
			s.inodes[directory].formerEntries = nil
		}
		s.reusedDirectories[event.Process] = nil
	default:
	}
}

func (s *splitter) addFormerEntry(directory Inode, name string, inode Inode) {
	live := &s.inodes[directory]
	if live.formerEntries == nil {
		server := s.graph.inodes[directory].Server
		live.formerEntries, s.reusedDirectories[server] = map[string]Inode{}, append(s.reusedDirectories[server], directory)
	}
	if live.formerEntries[name] == 0 {
		live.formerEntries[name] = inode
	}
}

// restoreFirstName adds an N that renames a removed directory back to its first name, if that is
// vacant. It returns the effect that then removes the inode of the call.
func (s *splitter) restoreFirstName(operands trace.Operands) Effect {
	live, removal := &s.inodes[operands.Inode], Effect{Kind: SetEntry, Inode: operands.Directory, Name: operands.Name}
	first := Effect{Kind: SetEntry, Inode: live.firstParent, Name: live.firstName, Child: operands.Inode}
	if live.firstParent == 0 || isSameEntry(first, removal) || s.namespace.GetEntries(first.Inode)[first.Name] != 0 {
		return removal
	}
	s.addNode(operation{kind: entryOperation, inode: operands.Inode}, removal, first)
	first.Child = 0
	return first
}

// restoreFormerEntry adds an N that gives the old name of a call back to its former inode, if it has one.
func (s *splitter) restoreFormerEntry(operands trace.Operands) bool {
	former := s.inodes[operands.Directory].formerEntries[operands.Name]
	if former != 0 {
		s.addNode(operation{kind: entryOperation, inode: former}, Effect{Kind: SetEntry, Inode: operands.Directory, Name: operands.Name, Child: former})
	}
	return former != 0
}
