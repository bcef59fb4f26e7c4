package stripefs

import (
	"errors"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/wire"
)

// Each storage server forwards the changes to its chunks to the next one, which keeps replicas. A replica is clean
// while both copies are durable and equal, and only then serves reads. Recovery deletes the others, and the
// servers copy the missing ones in the background after they have started.

const (
	replicasPath   = "/replicas"
	cleanAttribute = "user.clean"
	replicaPhase   = "stripefs-replicas"
)

// mirror is the state of a storage server as a primary and as a holder of replicas.
type mirror struct {
	index int
	host  wire.Host
	// lockedChunks have a change in progress, and replicatedChunks are known to have a replica.
	lockedChunks, replicatedChunks set[ID]
	replicas                       *storageServer
	// sentCounts and appliedCounts count the changes since the last sync, on the primary and on the holder of the replica. An
	// error or a restart makes them differ, and the replica is then among staleReplicas until recovery deletes it.
	sentCounts, appliedCounts map[ID]*uint64
	staleReplicas             set[ID]
}

func getMirrorServer(server int) int {
	return MetadataServerCount + (server-MetadataServerCount+1)%StorageServerCount
}

func getReplicaPath(chunkPath string) string {
	return replicasPath + strings.TrimPrefix(chunkPath, chunksPath)
}

// replicaDisk redirects the calls of a storage server from chunks to replicas.
type replicaDisk struct{ disk.Disk }

func (d replicaDisk) GetKind(path string) (disk.Kind, error) {
	return d.Disk.GetKind(getReplicaPath(path))
}
func (d replicaDisk) GetSize(path string) (int64, error) { return d.Disk.GetSize(getReplicaPath(path)) }
func (d replicaDisk) Create(path string) error           { return d.Disk.Create(getReplicaPath(path)) }
func (d replicaDisk) Unlink(path string) error           { return d.Disk.Unlink(getReplicaPath(path)) }
func (d replicaDisk) Trim(path string, size int64) error {
	return d.Disk.Trim(getReplicaPath(path), size)
}
func (d replicaDisk) Fsync(path string) error     { return d.Disk.Fsync(getReplicaPath(path)) }
func (d replicaDisk) Fdatasync(path string) error { return d.Disk.Fdatasync(getReplicaPath(path)) }

func (d replicaDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	return d.Disk.ReadAt(getReplicaPath(path), buffer, offset)
}

func (d replicaDisk) WriteAt(path string, data []byte, offset int64) error {
	return d.Disk.WriteAt(getReplicaPath(path), data, offset)
}

func (s *storageServer) startMirror() error {
	s.host.StartTimer(0, s.resynchronizeChunks)
	if kind, err := s.disk.GetKind(replicasPath); kind != disk.Absent || err != nil {
		return err
	}
	return errors.Join(s.disk.Mkdir(replicasPath), s.disk.Fsync("/"))
}

func (s *storageServer) handleRequest(in *request, out *response) error {
	if in.Operation == opSyncRange { // A replica is clean only as a whole.
		in.Operation = opSyncChunk
	}
	switch {
	case in.IsForReplica:
		return s.handleReplicaRequest(in, out)
	case in.Operation == opReadChunk:
		return s.handleChunkRequest(in, out)
	case in.Operation == opSyncServer:
		return s.syncMirroredChunks()
	}
	if err := s.lockChunk(in.ID); err != nil {
		return err
	}
	defer delete(s.lockedChunks, in.ID)
	if err := s.restoreReplica(in.ID); err != nil {
		return err
	}
	// A replica stops being clean before the chunk changes, and becomes clean after the chunk is durable.
	if in.Operation == opSyncChunk {
		if err := errors.Join(s.markInheritedChunks(in), s.syncChunk(in.ID)); err != nil {
			return err
		}
		return s.forwardRequest(*in)
	}
	err := s.forwardRequest(*in)
	if err == nil {
		err = s.handleChunkRequest(in, out)
	}
	if err != nil {
		*getOrCreate(&s.sentCounts, in.ID)++
	}
	return err
}

func (s *storageServer) lockChunk(id ID) error {
	if s.lockedChunks == nil {
		s.lockedChunks = set[ID]{}
	}
	lockedChunks := s.lockedChunks // A closure over s would move every local client to the heap.
	err := s.host.WaitUntil(func() bool { return !lockedChunks[id] })
	lockedChunks[id] = true
	return err
}

func (s *storageServer) forwardRequest(in request) error {
	in.IsForReplica = true
	if count := getOrCreate(&s.sentCounts, in.ID); in.Operation == opSyncChunk {
		in.Generation, *count = *count, 0
	} else if in.Operation == opWriteChunk || in.Operation == opTrimChunk {
		*count++
	}
	_, err := newPeerClient(s.host).callServer(getMirrorServer(s.index), in)
	return err
}

func (s *storageServer) listChunks() (ids []ID, err error) {
	names, err := s.disk.List(chunksPath)
	for _, name := range names {
		id, parseErr := ParseID(name)
		ids, err = append(ids, id), errors.Join(err, parseErr)
	}
	return ids, err
}

func (s *storageServer) syncMirroredChunks() error {
	ids, err := s.listChunks()
	for _, id := range ids {
		err = errors.Join(err, s.handleRequest(&request{Operation: opSyncChunk, ID: id}, &response{}))
	}
	return err
}

func (s *storageServer) resynchronizeChunks() error {
	ids, err := s.listChunks()
	for _, id := range ids {
		err = errors.Join(err, s.lockChunk(id), s.restoreReplica(id))
		delete(s.lockedChunks, id)
	}
	return err
}

// restoreReplica copies a locked chunk that has not changed since the start, unless it has a clean replica.
func (s *storageServer) restoreReplica(id ID) error {
	if s.replicatedChunks[id] {
		return nil
	}
	s.replicatedChunks.addValue(id)
	if kind, err := s.disk.GetKind(getChunkPath(id)); kind == disk.Absent || err != nil {
		return err
	}
	if err := s.forwardRequest(request{Operation: opReadChunk, ID: id}); !errors.Is(err, syscall.ESTALE) {
		return err
	}
	for offset := int64(0); ; offset += copyLength {
		var out response
		if err := s.readChunk(&request{ID: id, Offset: offset, Length: copyLength}, &out); err != nil {
			return err
		}
		if err := s.forwardRequest(request{Operation: opWriteChunk, ID: id, Offset: offset, Units: [][]byte{out.Data}}); err != nil {
			return err
		}
		if len(out.Data) < copyLength {
			return s.forwardRequest(request{Operation: opSyncChunk, ID: id})
		}
	}
}

const copyLength = 64 << 10

func (s *storageServer) handleReplicaRequest(in *request, out *response) error {
	path := getReplicaPath(getChunkPath(in.ID))
	state, err := readAttribute(s.disk, path, cleanAttribute)
	if err != nil {
		return err
	}
	if s.replicas == nil {
		s.replicas = &storageServer{disk: replicaDisk{s.disk}, guarantees: s.guarantees}
	}
	kind, err := s.disk.GetKind(path)
	if err != nil || in.Operation == opSyncChunk && in.Generation == 0 {
		return err
	}
	isClean, count := state == "1", getOrCreate(&s.appliedCounts, in.ID)
	if !isClean && kind != disk.Absent && *count == 0 || in.Operation == opSyncChunk && in.Generation != *count {
		s.staleReplicas.addValue(in.ID)
	}
	switch {
	case in.Operation == opReadChunk && !isClean:
		return syscall.ESTALE
	case in.Operation == opSyncChunk && s.staleReplicas[in.ID]:
		return nil
	case in.Operation == opSyncChunk:
		*count = 0
		if err = s.replicas.syncChunk(in.ID); err != nil {
			return err
		}
		return ignoreNotFound(s.disk.SetAttribute(path, cleanAttribute, "1"))
	case in.Operation != opWriteChunk && in.Operation != opTrimChunk:
		return s.replicas.handleChunkRequest(in, out)
	case *count == 0 && kind != disk.Absent:
		if err := errors.Join(s.disk.SetAttribute(path, cleanAttribute, "0"), s.disk.Fsync(path)); err != nil {
			return err
		}
	}
	*count++
	return s.replicas.handleChunkRequest(in, out)
}

// readFromEitherCopy runs the read in c.single on the replica, or on the chunk if the replica is not clean.
func (c *Client) readFromEitherCopy() error {
	e := &c.single[0]
	primary := e.server
	e.server, e.request.IsForReplica = getMirrorServer(primary), true
	if err := c.callAll(c.single[:]); getErrno(err) != syscall.ESTALE {
		return err
	}
	e.server, e.request.IsForReplica, e.response.Errno = primary, false, 0
	return c.callAll(c.single[:])
}

// repairReplica deletes a replica that may differ from its chunk after recovery.
func repairReplica(context task.Context, server int, id ID) error {
	local, path := context.GetDisk(server), getReplicaPath(getChunkPath(id))
	layout, isLive := getLiveLayout(context, id)
	if !isLive {
		return local.Unlink(path)
	}
	if state, err := readAttribute(local, path, cleanAttribute); state != "1" {
		return errors.Join(err, local.Unlink(path))
	}
	size, err := readSize(context.GetDisk(id.GetServer()), id)
	if err != nil {
		return err
	}
	stripe := (id.getServerStripe(server) + StorageServerCount - 1) % StorageServerCount
	if length, err := local.ReadAt(path, make([]byte, 1), layout.getChunkOffset(stripe, size)); length == 0 {
		return err
	}
	return local.Unlink(path)
}
