package stripefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/verified"
)

// sumsPath/ID has one entry per block of the chunk ID: the block's length at its last sync, and its CRC-32C.
// The length is 0 while the block is being modified.
const (
	sumsPath                 = "/sums"
	blockSize, sumEntrySize  = 64 << 10, 8
	sumFilePhase, blockPhase = "stripefs-sum-files", "stripefs-blocks"
	sumTrimPhase             = "stripefs-trim-sums"
)

func getSumPath(id ID) string { return getObjectPath(sumsPath+"/", id) }

func (s *storageServer) createSumDirectory() error {
	if !s.guarantees.HidesStaleData {
		return errors.New("block checksums need a model that never exposes stale data")
	}
	if kind, err := s.disk.GetKind(sumsPath); err != nil || kind != disk.Absent {
		return err
	}
	return errors.Join(s.disk.Mkdir(sumsPath), s.disk.Fsync("/"))
}

// invalidateSums must precede a modification of the chunk's bytes from start to end.
func (s *storageServer) invalidateSums(id ID, start, end int64) error {
	firstBlock, endBlock := start/blockSize, (end+blockSize-1)/blockSize
	for block := firstBlock; block < endBlock; block++ {
		s.chunks[id].dirtyBlocks.addValue(block)
	}
	entries := make([]byte, max(0, endBlock-firstBlock)*sumEntrySize)
	length, err := s.disk.ReadAt(getSumPath(id), entries, firstBlock*sumEntrySize)
	if length == 0 || slices.Max(entries) == 0 && !s.chunks[id].isInvalidating {
		return ignoreNotFound(err)
	}
	s.chunks[id].isInvalidating = true
	if err := s.disk.WriteAt(getSumPath(id), make([]byte, length), firstBlock*sumEntrySize); err != nil {
		return err
	}
	err = s.disk.Fdatasync(getSumPath(id))
	s.chunks[id].isInvalidating = err != nil
	return err
}

func (s *storageServer) invalidateTrimmedSums(id ID, newSize int64) error {
	size, err := s.disk.GetSize(getChunkPath(id))
	if err != nil || size <= newSize {
		return ignoreNotFound(err)
	}
	return s.invalidateSums(id, newSize, size)
}

// storeSums must follow a sync of the chunk's data. An entry that is lost only leaves its block unprotected.
func (s *storageServer) storeSums(id ID) error {
	if kind, err := s.disk.GetKind(getSumPath(id)); err != nil || kind == disk.Absent {
		if err := s.disk.Create(getSumPath(id)); err != nil {
			return err
		}
	}
	data, blocks := make([]byte, blockSize), slices.Sorted(maps.Keys(s.chunks[id].dirtyBlocks))
	s.chunks[id].dirtyBlocks = nil
	var entries []byte
	for index, block := range blocks {
		length, err := s.disk.ReadAt(getChunkPath(id), data, block*blockSize)
		if err != nil {
			return err
		}
		entries = append(binary.BigEndian.AppendUint32(entries, uint32(length)), verified.ComputeSum(checksum.CRC32C, data[:length])...)
		if index+1 == len(blocks) || blocks[index+1] != block+1 {
			if err := s.disk.WriteAt(getSumPath(id), entries, (block+1)*sumEntrySize-int64(len(entries))); err != nil {
				return err
			}
			entries = nil
		}
	}
	return nil
}

// buildChecksumPhases returns the recovery phases that verify each block, and then drop the entries that repairChunk would break.
func buildChecksumPhases() []task.Phase {
	return []task.Phase{
		{Name: sumFilePhase, Run: withObjectKey(spawnBlocks)},
		{Name: blockPhase, Run: func(context task.Context, key string) error {
			blockText, objectKey, _ := strings.Cut(key, " ")
			block, _ := strconv.ParseInt(blockText, 10, 64)
			return withObjectKey(func(context task.Context, server int, id ID) error {
				return verifyBlock(context, server, id, block)
			})(context, objectKey)
		}},
		{Name: sumTrimPhase, Run: withObjectKey(trimSums)},
	}
}

func spawnBlocks(context task.Context, server int, id ID) error {
	context.Spawn(sumTrimPhase, fmt.Sprintf("%d/%s", server, id))
	if _, isLive := getLiveLayout(context, id); !isLive {
		return nil
	}
	size, err := context.GetDisk(server).GetSize(getSumPath(id))
	for block := range size / sumEntrySize {
		context.Spawn(blockPhase, fmt.Sprintf("%d %d/%s", block, server, id))
	}
	return err
}

func verifyBlock(context task.Context, server int, id ID, block int64) error {
	entry := make([]byte, sumEntrySize)
	_, err := context.GetDisk(server).ReadAt(getSumPath(id), entry, block*sumEntrySize)
	length := int64(binary.BigEndian.Uint32(entry))
	if err != nil || length == 0 || binary.BigEndian.Uint32(entry[4:]) == 0 { // A short write can omit the CRC.
		return err
	}
	chunk := verified.OpenDiskFile(context, server, getChunkPath(id))
	isValid, err := verified.VerifyRange(context, chunk, block*blockSize, length, checksum.CRC32C, checksum.Sum(entry[4:]))
	if isValid || ignoreNotFound(err) != nil {
		return err
	}
	return fmt.Errorf("block %d of %s does not match its checksum: %w", block, getChunkPath(id), syscall.EBADMSG)
}

func trimSums(context task.Context, server int, id ID) error {
	local := context.GetDisk(server)
	layout, isLive := getLiveLayout(context, id)
	if !isLive {
		return local.Unlink(getSumPath(id))
	}
	size, err := readSize(context.GetDisk(id.GetServer()), id)
	if err != nil {
		return err
	}
	if err := local.Trim(getSumPath(id), layout.getChunkOffset(id.getServerStripe(server), size)/blockSize*sumEntrySize); err != nil {
		return err
	}
	return local.Fdatasync(getSumPath(id))
}
