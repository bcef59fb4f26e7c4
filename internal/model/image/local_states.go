package image

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// maximumCacheLength bounds each cache of digests.
const maximumCacheLength = 1 << 16

// localStates caches the digest of a server's image by the server's persisted nodes. Millions of states
// are combinations of a few such local states, so most states are hashed without building any inode.
type localStates struct {
	graph *persistence.Graph
	// state is the last set. keys and digests describe it per server; the zero digest means not known.
	state   persistence.Set
	keys    []localKey
	digests []digest.Hash
	known   map[localKey]digest.Hash
}

// localKey identifies a local state by the exclusive or of the 128-bit hashes of its nodes (Zobrist hashing).
type localKey struct {
	server int
	nodes  xxh3.Uint128
}

func newLocalStates(g *persistence.Graph) localStates {
	l := localStates{graph: g, state: g.NewSet(), digests: make([]digest.Hash, len(g.Trace.Servers)), known: map[localKey]digest.Hash{}}
	for server := range l.digests {
		l.keys = append(l.keys, localKey{server: server})
	}
	return l
}

func (l *localStates) setState(state, persistNodes persistence.Set) {
	var text [8]byte
	for index, word := range state {
		for changed := (word ^ l.state[index]) & persistNodes[index]; changed != 0; changed &= changed - 1 {
			node := persistence.Node(index*64 + bits.TrailingZeros64(changed))
			binary.LittleEndian.PutUint64(text[:], uint64(node))
			server, hash := l.graph.GetProcess(node), xxh3.Hash128(text[:])
			l.keys[server].nodes.Hi ^= hash.Hi
			l.keys[server].nodes.Lo ^= hash.Lo
			l.digests[server] = digest.Hash{}
		}
	}
	copy(l.state, state)
	for server := range l.digests {
		if l.digests[server].IsZero() {
			l.digests[server] = l.known[l.keys[server]]
		}
	}
}

func (l *localStates) setDigest(server int, hash digest.Hash) {
	if len(l.known) == maximumCacheLength {
		clear(l.known)
	}
	l.digests[server], l.known[l.keys[server]] = hash, hash
}
