package persistence

// ComputeDigest returns a hash of the numbering and the edges of the nodes. Two processes that exchange
// node indexes compare it.
func (g *Graph) ComputeDigest() uint64 {
	const offsetBasis, prime = 14695981039346656037, 1099511628211 // FNV-1a, over 32-bit words.
	digest := uint64(offsetBasis)
	for node := range Node(g.GetNodeCount()) {
		digest = (digest ^ uint64(^uint32(g.GetEvent(node)))) * prime
		for _, predecessor := range g.GetPredecessors(node) {
			digest = (digest ^ uint64(predecessor)) * prime
		}
	}
	return digest
}
