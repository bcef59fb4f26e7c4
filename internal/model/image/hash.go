package image

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// hasher caches a digest per sector, inode and server. The zero digest means not computed.
type hasher struct {
	graph *persistence.Graph
	// An inode's digest covers all of it but the inodes that its entries refer to.
	inodeDigests, serverDigests []digest.Hash
	// visitNumbers[id] is the 1-based index of id in queue, during hashServer.
	visitNumbers                           []uint64
	queue                                  []persistence.Inode
	inodeBuffer, serverBuffer, imageBuffer []byte
	// knownDigests is keyed by a cheaper 128-bit hash of the input.
	knownDigests map[xxh3.Uint128]digest.Hash
}

func newHasher(g *persistence.Graph) hasher {
	return hasher{
		graph: g, serverDigests: make([]digest.Hash, len(g.Trace.Servers)), knownDigests: map[xxh3.Uint128]digest.Hash{},
		inodeDigests: make([]digest.Hash, g.GetInodeCount()), visitNumbers: make([]uint64, g.GetInodeCount()),
	}
}

// hashBytes is digest.HashBytes with a cache. Many states have one image, and recovery repairs a server to few results.
func (h *hasher) hashBytes(input []byte) digest.Hash {
	key := xxh3.Hash128(input)
	hash, exists := h.knownDigests[key]
	if !exists {
		if len(h.knownDigests) == maximumCacheLength {
			clear(h.knownDigests)
		}
		hash = digest.HashBytes(input)
		h.knownDigests[key] = hash
	}
	return hash
}

func (h *hasher) invalidateInode(id persistence.Inode, server int32) {
	h.inodeDigests[id], h.serverDigests[server] = digest.Hash{}, digest.Hash{}
}

// getServerDigest returns the digest of one server's part of the builder's inodes.
func (h *hasher) getServerDigest(inodes []*inode, server int) digest.Hash {
	if h.serverDigests[server].IsZero() {
		h.serverDigests[server] = h.hashServer(&memoryDisk{root: h.graph.GetRoot(server), inodes: inodes})
	}
	return h.serverDigests[server]
}

// combineDigests returns the digest of an image with the given digest per server.
func (h *hasher) combineDigests(digests []digest.Hash) digest.Hash {
	h.imageBuffer = h.imageBuffer[:0]
	for index := range digests {
		h.imageBuffer = append(h.imageBuffer, digests[index][:]...)
	}
	return h.hashBytes(h.imageBuffer)
}

// getVisitNumber returns the element of visitNumbers for id, which is negative for a new private inode.
func (h *hasher) getVisitNumber(id persistence.Inode) *uint64 {
	index := int(id)
	if id < 0 {
		index = len(h.inodeDigests) - index
	}
	for index >= len(h.visitNumbers) {
		h.visitNumbers = append(h.visitNumbers, 0)
	}
	return &h.visitNumbers[index]
}

// hashServer numbers the inodes breadth first in name order. The numbers replace the inode numbers,
// which makes the digest canonical for any graph of entries, with hard links and cycles.
func (h *hasher) hashServer(d *memoryDisk) digest.Hash {
	buffer := h.serverBuffer[:0]
	h.queue, *h.getVisitNumber(d.root) = append(h.queue[:0], d.root), 1
	for index := 0; index < len(h.queue); index++ {
		id := h.queue[index]
		n := d.getInode(id)
		var hash digest.Hash
		if n.isPrivate {
			hash = h.hashInode(n)
		} else if hash = h.inodeDigests[id]; hash.IsZero() {
			hash = h.hashInode(n)
			h.inodeDigests[id] = hash
		}
		buffer = append(buffer, hash[:]...)
		for _, entry := range n.entries {
			visitNumber := h.getVisitNumber(entry.value)
			if *visitNumber == 0 {
				h.queue = append(h.queue, entry.value)
				*visitNumber = uint64(len(h.queue))
			}
			buffer = binary.AppendUvarint(buffer, *visitNumber)
		}
	}
	for _, id := range h.queue {
		*h.getVisitNumber(id) = 0
	}
	h.serverBuffer = buffer
	return h.hashBytes(buffer)
}

func (h *hasher) hashInode(n *inode) digest.Hash {
	buffer := h.inodeBuffer[:0]
	for _, count := range [...]int64{int64(n.kind), n.size, int64(len(n.entries)), int64(len(n.attributes))} {
		buffer = binary.AppendVarint(buffer, count)
	}
	for _, entry := range n.entries {
		buffer = appendString(buffer, entry.key)
	}
	for _, attribute := range n.attributes {
		buffer = appendString(appendString(buffer, attribute.key), *attribute.value)
	}
	for _, element := range n.sectors {
		if element.value.hash.IsZero() {
			element.value.hash = digest.HashBytes(element.value.data)
		}
		buffer = append(binary.AppendVarint(buffer, element.key), element.value.hash[:]...)
	}
	h.inodeBuffer = buffer
	return h.hashBytes(buffer)
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}
