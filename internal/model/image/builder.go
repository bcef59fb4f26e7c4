// Package image turns crash states into disk images: in memory, in real directories, or as a hash.
package image

import (
	"fmt"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// Builder makes the images of one graph. It rebuilds only the inodes in which a state differs from
// the previous one. A Builder is not safe for concurrent use, but its images are independent of it.
type Builder struct {
	graph     *persistence.Graph
	histories []history
	// state is the last set, and persistNodes masks the nodes that matter in it.
	state, persistNodes persistence.Set
	// inodes holds the immutable inodes of state, except for those in staleInodes, which are nil.
	inodes      []*inode
	staleInodes []persistence.Inode
	hasher      hasher
	localStates localStates
	// locations is nil until FindDependencies needs it.
	locations *locationIndex
}

// NewBuilder returns a builder. It takes time linear in the size of g.
func NewBuilder(g *persistence.Graph) *Builder {
	b := &Builder{
		graph: g, histories: buildHistories(g), state: g.NewSet(), persistNodes: g.NewPersistSet(),
		inodes: make([]*inode, g.GetInodeCount()), hasher: newHasher(g), localStates: newLocalStates(g),
	}
	for id := 1; id < len(b.inodes); id++ {
		b.staleInodes = append(b.staleInodes, persistence.Inode(id))
	}
	return b
}

func (b *Builder) setState(state persistence.Set) {
	for index, word := range state {
		for changed := (word ^ b.state[index]) & b.persistNodes[index]; changed != 0; changed &= changed - 1 {
			effects := b.graph.GetEffects(persistence.Node(index*64 + bits.TrailingZeros64(changed)))
			for effect := range effects {
				if id := effects[effect].Inode; b.inodes[id] != nil {
					b.inodes[id], b.staleInodes = nil, append(b.staleInodes, id)
				}
			}
		}
	}
	copy(b.state, state)
	for _, id := range b.staleInodes {
		b.inodes[id] = b.histories[id].buildInode(state)
		b.hasher.invalidateInode(id, b.histories[id].server)
	}
	b.staleInodes = b.staleInodes[:0]
}

// Hash returns a digest that is equal for two states exactly if their images are: the same names,
// types, contents, sizes, attributes and hard links on each server. Only persist nodes matter.
func (b *Builder) Hash(state persistence.Set) digest.Hash {
	l := &b.localStates
	if l.setState(state, b.persistNodes); slices.ContainsFunc(l.digests, digest.Hash.IsZero) {
		b.setState(state)
		for server, hash := range l.digests {
			if hash.IsZero() {
				l.setDigest(server, b.hasher.getServerDigest(b.inodes, server))
			}
		}
	}
	return b.hasher.combineDigests(l.digests)
}

// HashChangedImage is Hash for the current content of image, which Build made from state.
func (b *Builder) HashChangedImage(state persistence.Set, image *Image) digest.Hash {
	b.setState(state)
	digests := make([]digest.Hash, 0, 16)
	for server := range image.disks {
		if d := &image.disks[server]; d.isChanged {
			digests = append(digests, b.hasher.hashServer(d))
		} else {
			digests = append(digests, b.hasher.getServerDigest(b.inodes, server))
		}
	}
	return b.hasher.combineDigests(digests)
}

// Build returns the image of a state. Only persist nodes matter. Bytes that persisted beyond the size
// of a file are not part of an image, so extending the file yields zeros.
func (b *Builder) Build(state persistence.Set) *Image {
	image := &Image{trace: b.graph.Trace, inodes: make([]*inode, len(b.inodes)), disks: make([]memoryDisk, len(b.graph.Trace.Servers))}
	b.Rebuild(image, state)
	return image
}

// Rebuild is Build into the storage of an earlier result of Build, whose disks then hold the new image.
func (b *Builder) Rebuild(image *Image, state persistence.Set) {
	b.setState(state)
	copy(image.inodes, b.inodes)
	for index := range image.disks {
		d, server := &image.disks[index], &b.graph.Trace.Servers[index]
		*d = memoryDisk{name: server.Name, sectorSize: int64(server.SectorSize), root: b.graph.GetRoot(index), inodes: image.inodes, created: d.created[:0]}
	}
}

// Image is the disks of all servers after a crash.
type Image struct {
	trace  *trace.Trace
	inodes []*inode
	disks  []memoryDisk
}

// GetDisks returns one in-memory disk per server. Writes to them change this image and no other.
// A disk is not safe for concurrent use, but different disks are independent.
func (i *Image) GetDisks() []disk.Disk {
	disks := make([]disk.Disk, len(i.disks))
	for index := range disks {
		disks[index] = &i.disks[index]
	}
	return disks
}

// CountNewImages returns the number of distinct images of g that are not in hashes, and adds them to it. It returns an error
// if g has more than stateLimit states, before it hashes any.
func CountNewImages(g *persistence.Graph, stateLimit int, hashes map[digest.Hash]struct{}) (int, error) {
	stateCount := 0
	for range g.EnumerateStates() {
		if stateCount++; stateCount > stateLimit {
			return 0, fmt.Errorf("the trace has more than %d states, the limit for enumerating images", stateLimit)
		}
	}
	builder, knownCount := NewBuilder(g), len(hashes)
	for state := range g.EnumerateStates() {
		hashes[builder.Hash(state)] = struct{}{}
	}
	return len(hashes) - knownCount, nil
}
