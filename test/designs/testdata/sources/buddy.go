package stripefs

import (
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Storage servers form buddy pairs. A client repeats each change to a chunk on the buddy of its server, under the
// file's ID with mirrorBit set. It reads the mirror only if the primary fails. Recovery copies each primary to its mirror.

const (
	mirrorBit   ID = 1 << 62
	resyncPhase    = "stripefs-resync"
)

func getBuddyServer(server int) int {
	return MetadataServerCount + ((server - MetadataServerCount) ^ 1)
}

func newMirrorExchanges(exchanges []exchange) []exchange {
	mirrored := slices.Clone(exchanges)
	for index := range mirrored {
		e := &mirrored[index]
		e.server, e.request.ID, e.response = getBuddyServer(e.server), e.request.ID|mirrorBit, response{}
	}
	return mirrored
}

// callAll is callServers on the primaries, and then on the mirrors that need the request.
func (c *Client) callAll(exchanges []exchange) error {
	err := c.callServers(exchanges)
	if len(exchanges) == 0 {
		return err
	}
	switch exchanges[0].request.Operation {
	case opWriteChunk, opTrimChunk, opSyncChunk, opSyncRange, opRemoveChunk:
		if err == nil {
			err = c.callServers(newMirrorExchanges(exchanges))
		}
	case opReadChunk:
		if err != nil {
			mirrored := newMirrorExchanges(exchanges)
			err = c.callServers(mirrored)
			for index := range exchanges {
				exchanges[index].response = mirrored[index].response
			}
		}
	}
	return err
}

// resyncChunk deletes a mirror without a primary, and makes the mirror of a primary equal to it.
func resyncChunk(context task.Context, server int, id ID) error {
	local, buddy := context.GetDisk(server), context.GetDisk(getBuddyServer(server))
	path, buddyPath := getChunkPath(id), getChunkPath(id^mirrorBit)
	buddyKind, err := buddy.GetKind(buddyPath)
	if err != nil {
		return err
	}
	if id&mirrorBit != 0 {
		if buddyKind == disk.Absent {
			return local.Unlink(path)
		}
		return nil
	}
	if kind, err := local.GetKind(path); kind == disk.Absent || err != nil {
		return err
	}
	if buddyKind == disk.Absent {
		if err := buddy.Create(buddyPath); err != nil {
			return err
		}
	}
	return disk.CopyFile(local, path, buddy, buddyPath)
}
