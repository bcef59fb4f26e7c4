// Package rendezvous assigns keys to nodes by highest random weight: all callers agree without
// coordination, and adding or removing a node moves only that node's keys.
package rendezvous

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
)

func getWeight(key digest.Hash, node string) uint64 {
	return xxh3.HashStringSeed(node, binary.LittleEndian.Uint64(key[:]))
}

// RankNodes returns a copy of nodes in descending order of their weight for key.
func RankNodes(key digest.Hash, nodes []string) []string {
	return slices.SortedFunc(slices.Values(nodes), func(a, b string) int {
		return cmp.Compare(getWeight(key, b), getWeight(key, a))
	})
}

// SelectNode returns the first node of RankNodes. nodes must not be empty.
func SelectNode(key digest.Hash, nodes []string) string {
	return slices.MaxFunc(nodes, func(a, b string) int { return cmp.Compare(getWeight(key, a), getWeight(key, b)) })
}
