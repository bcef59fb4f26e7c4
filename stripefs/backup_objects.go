package stripefs

import (
	"bytes"
	"maps"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// objectState is the part of a metadataServer's memory of one file or directory that a syncfs does not make obsolete.
type objectState struct {
	_                                       struct{} `cbor:",toarray"`
	IsRemoved, AreMovesLocked, IsTruncating bool
	LockedNames                             []string
	PeakSize                                int64
	Generation, ShrinkCount                 uint64
}

// exportObject returns the objectState of id in out.Data, unless it is zero.
func (s *metadataServer) exportObject(id ID, out *response) {
	object := objectState{IsRemoved: s.removed[id], AreMovesLocked: id == RootID && s.areMovesLocked}
	if state := s.directories[id]; state != nil {
		object.LockedNames = slices.Sorted(maps.Keys(state.lockedNames))
	}
	if state := s.inodes[id]; state != nil {
		object.IsTruncating, object.PeakSize = state.isTruncating, state.peakSize
		object.Generation, object.ShrinkCount = state.generation, state.shrinkCount
	}
	if encoded := encodeValue(object); !bytes.Equal(encoded, encodeValue(objectState{})) {
		out.Data = encoded
	}
}

// importObject is the inverse of exportObject, whose result is the only one of in.Units.
func (s *metadataServer) importObject(in *request) error {
	var object objectState
	if len(in.Units) != 1 || wire.Decode(in.Units[0], &object) != nil {
		return syscall.EPROTO
	}
	if s.areMovesLocked = s.areMovesLocked || object.AreMovesLocked; object.IsRemoved {
		s.removed.addValue(in.ID)
	}
	for _, name := range object.LockedNames {
		s.getDirectory(in.ID).lockedNames.addValue(name)
	}
	if object.PeakSize != 0 || object.Generation != 0 {
		state := getOrCreate(&s.inodes, in.ID)
		state.isTruncating, state.peakSize = object.IsTruncating, object.PeakSize
		state.generation, state.shrinkCount = object.Generation, object.ShrinkCount
	}
	return nil
}

// updateObjects logs the state of the objects of a request.
func (s *restartableServer) updateObjects(in *request, out *response) error {
	if in.Operation == opLookup || in.Operation == opList || in.Operation == opGetSize {
		return nil
	}
	for _, id := range []ID{in.ID, out.Entry.ID, out.Replaced.ID} {
		if id == 0 || id.GetServer() != s.index {
			continue
		}
		switch exported, err := s.callHandler(request{Operation: opExportObject, ID: id}); {
		case err != nil:
			return err
		case len(exported.Data) == 0:
			s.objects.deleteValue(noGroup, id)
		default:
			s.objects.setValue(noGroup, id, exported.Data)
		}
	}
	return nil
}

func (s *restartableServer) isRemoved(id ID) bool {
	var object objectState
	return wire.Decode(s.objects.groups[noGroup][id], &object) == nil && object.IsRemoved
}

// updateGarbage follows a successful request. It reports whether it has added the garbage from before the restart to out.
func (s *restartableServer) updateGarbage(in *request, out *response) (hasChanged bool) {
	removed := out.Replaced
	if in.Operation == opRemoveEntry || in.Operation == opCommitMove && out.Entry != in.Entry {
		removed = out.Entry
	}
	for _, entry := range append(in.Garbage, removed) {
		if entry.Kind == disk.File {
			s.garbage.setValue(noGroup, entry.ID, entry)
		}
	}
	if (in.Operation == opSyncDirectory || in.Operation == opSyncServer) && len(s.restoredGarbage) > 0 {
		out.Garbage, s.restoredGarbage, hasChanged = append(out.Garbage, s.restoredGarbage...), nil, true
	}
	for _, file := range out.Garbage {
		s.garbage.deleteValue(noGroup, file.ID)
	}
	return hasChanged
}

func (s *restartableServer) restoreObjects() error {
	objects := s.objects.groups[noGroup]
	for _, id := range slices.Sorted(maps.Keys(objects)) {
		if _, err := s.callHandler(request{Operation: opImportObject, ID: id, Units: [][]byte{objects[id]}}); err != nil {
			return err
		}
	}
	s.restoredGarbage = sortValuesByKey(s.garbage.groups[noGroup])
	return nil
}
