package stripefs

import (
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Chained declustering: each storage server holds the mirrors of its predecessor's chunks, under the file's ID with
// mirrorBit set. A change succeeds only on both copies. Recovery copies each primary to its mirror.

const (
	mirrorBit   ID = 1 << 62
	resyncPhase    = "stripefs-resync"
)

func getMirrorServer(primary int) int {
	return MetadataServerCount + (primary-MetadataServerCount+1)%StorageServerCount
}

func getPrimaryServer(mirror int) int {
	return MetadataServerCount + (mirror-MetadataServerCount+StorageServerCount-1)%StorageServerCount
}

func newMirrorExchange(primary exchange) exchange {
	primary.server, primary.request.ID, primary.response = getMirrorServer(primary.server), primary.request.ID|mirrorBit, response{}
	return primary
}

// callAll is callServers on the copies that need the requests.
func (c *Client) callAll(exchanges []exchange) error {
	if len(exchanges) > 0 {
		switch exchanges[0].request.Operation {
		case opWriteChunk, opTrimChunk, opSyncChunk, opSyncRange, opRemoveChunk:
			return c.changeCopies(exchanges)
		case opReadChunk:
			return c.readCopies(exchanges)
		}
	}
	return c.callServers(exchanges)
}

// changeCopies merges the responses of the mirrors into those of the primaries.
func (c *Client) changeCopies(exchanges []exchange) error {
	if err := c.callServers(exchanges); err != nil {
		return err
	}
	mirrored := make([]exchange, len(exchanges))
	for index := range exchanges {
		mirrored[index] = newMirrorExchange(exchanges[index])
	}
	err := c.callServers(mirrored)
	for index := range exchanges {
		out, mirror := &exchanges[index].response, &mirrored[index].response
		out.Generation, out.Created = min(out.Generation, mirror.Generation), out.Created || mirror.Created
	}
	return err
}

// readCopies reads the mirror of each primary that returns an error.
func (c *Client) readCopies(exchanges []exchange) error {
	err := c.callServers(exchanges)
	if !slices.ContainsFunc(exchanges, func(e exchange) bool { return e.response.Errno != 0 }) {
		return err
	}
	for index := range exchanges {
		if exchanges[index].response.Errno == 0 {
			continue
		}
		mirrored := []exchange{newMirrorExchange(exchanges[index])}
		if err := c.callServers(mirrored); err != nil {
			return err
		}
		exchanges[index].response = mirrored[0].response
	}
	return nil
}

// resyncChunk deletes a mirror without a primary, and makes the mirror of a primary equal to it.
func resyncChunk(context task.Context, server int, id ID) error {
	local, path, otherPath := context.GetDisk(server), getChunkPath(id), getChunkPath(id^mirrorBit)
	if id&mirrorBit != 0 {
		if kind, err := context.GetDisk(getPrimaryServer(server)).GetKind(otherPath); kind != disk.Absent || err != nil {
			return err
		}
		return ignoreNotFound(local.Unlink(path))
	}
	if kind, err := local.GetKind(path); kind == disk.Absent || err != nil {
		return err
	}
	mirror := context.GetDisk(getMirrorServer(server))
	if err := mirror.Create(otherPath); ignoreExisting(err) != nil {
		return err
	}
	return disk.CopyFile(local, path, mirror, otherPath)
}
