package collision

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/checksum"
)

// The CRC of some data depends on a prefix only through the register that the prefix leaves. Data that holds its own CRCs returns
// to a few registers again and again, at any length, and zeros preserve the register 0. Those registers are the junctions.
// A mixture that follows one version up to a junction can go on with any other version, and still have a checksum that a writer has
// computed. A mixture that changes versions elsewhere gets a register that none has computed. It returns to a known one only by chance,
// or by changes that cancel, which collisionSearch finds.

const (
	// switchedNodeLimit bounds the nodes beyond those of the versions. Each has a given CRC with a probability of 2^-32.
	switchedNodeLimit = 1 << 20
	// coincidenceLimit bounds the comparisons of registers for one piece, and the registers among which two equal ones are no chance.
	coincidenceLimit = 1 << 12
)

// registerGraph has a node for each number of pieces and each register that such mixtures leave there. Node 0 is the empty prefix.
type registerGraph struct {
	nodes []registerNode
	// followed has the versions whose paths the graph holds, the base versions first.
	followed [][]int
	// switchedNodes has, by their CRC, the nodes at possible lengths to which some path leads that is no base version.
	switchedNodes map[checksum.Sum][]int32
	// hasJunction means that a path returns to a junction, or meets another path.
	hasJunction, isIncomplete bool
}

type registerNode struct {
	pieceCount int32
	parity     uint32
	isSwitched bool
	incoming   []registerEdge
}

type registerEdge struct{ source, variant int32 }

// graphLevel is the nodes of one number of pieces.
type graphLevel struct {
	nodes    []int32
	byParity map[uint32]int32
	// versions has, for a node, the indexes of the versions that its paths are following.
	versions map[int32][]int
}

// graphBuilder adds the edges of one piece at a time.
type graphBuilder struct {
	*Mixtures
	*registerGraph
	junctions     []checksum.Sum
	piece         int
	current, next graphLevel
}

// listFixedSums returns the CRCs of empty data, and of data that ends with its own CRC.
func listFixedSums(a checksum.Algorithm) []checksum.Sum {
	return []checksum.Sum{checksum.NewCRCSum(0), clearedCRC, getRing(a).residue}
}

// listJunctions returns the fixed CRCs, and those that base versions have at more lengths than chance explains.
func (m *Mixtures) listJunctions() []checksum.Sum {
	// An element has a CRC in its high half, and a number of pieces.
	var prefixes []uint64
	for _, variants := range m.baseVersions {
		for pieceCount, parity := range m.listParities(variants) {
			prefixes = append(prefixes, uint64(m.convertToSum(parity, pieceCount).GetCRC())<<32|uint64(pieceCount))
		}
	}
	slices.Sort(prefixes)
	prefixes = slices.Compact(prefixes)
	junctions, distance := listFixedSums(m.algorithm), 1
	for count := len(prefixes); count > coincidenceLimit; count /= 32 {
		distance++
	}
	for index := distance; index < len(prefixes); index++ {
		if prefixes[index]>>32 == prefixes[index-distance]>>32 {
			junctions = append(junctions, checksum.NewCRCSum(uint32(prefixes[index]>>32)))
		}
	}
	slices.Sort(junctions)
	return slices.Compact(junctions)
}

// addJunctionVersions adds to followed each prefix that reaches a junction when its last piece is written. It need not be part of a
// principal version, because an epoch can end in the middle of it.
func (b *graphBuilder) addJunctionVersions() {
	// parities is a Fenwick tree of the terms of variants.
	variants, parities := make([]int, len(b.pieces)), make([]uint32, len(b.pieces)+1)
	addTerm := func(piece int, term uint32) {
		for index := piece + 1; index < len(parities); index += index & -index {
			parities[index] ^= term
		}
	}
	for piece, terms := range b.terms {
		addTerm(piece, terms[0])
	}
	for _, change := range b.history {
		if change.Piece == Length {
			continue
		}
		addTerm(change.Piece, b.terms[change.Piece][variants[change.Piece]]^b.terms[change.Piece][change.Value])
		variants[change.Piece] = change.Value
		prefix, parity := variants[:change.Piece+1], uint32(0)
		for index := len(prefix); index > 0; index &= index - 1 {
			parity ^= parities[index]
		}
		hasPrefix := func(version []int) bool { return slices.Equal(version[:min(len(version), len(prefix))], prefix) }
		if slices.Contains(b.junctions, b.convertToSum(parity, len(prefix))) && !slices.ContainsFunc(b.followed, hasPrefix) {
			if last := len(b.followed) - 1; last >= len(b.baseVersions) && slices.Equal(b.followed[last], prefix[:min(len(prefix), len(b.followed[last]))]) {
				b.followed = b.followed[:last]
			}
			b.followed = append(b.followed, slices.Clone(prefix))
		}
	}
}

func (m *Mixtures) getGraph() *registerGraph {
	if m.graph != nil {
		return m.graph
	}
	m.graph = &registerGraph{nodes: []registerNode{{}}, followed: m.listComparedVersions(len(m.pieces)), switchedNodes: map[checksum.Sum][]int32{}}
	b := &graphBuilder{
		Mixtures: m, registerGraph: m.graph, junctions: m.listJunctions(),
		current: graphLevel{[]int32{0}, map[uint32]int32{0: 0}, map[int32][]int{}}, next: graphLevel{nil, map[uint32]int32{}, map[int32][]int{}},
	}
	b.addJunctionVersions()
	for ; b.piece < len(m.pieces) && !b.isIncomplete; b.piece++ {
		b.followVersions()
		b.addConvergingEdges()
		b.finishLevel()
	}
	return m.graph
}

// addEdge adds the edge for a variant of the current piece, unless it exists, and returns its target.
func (b *graphBuilder) addEdge(source int32, variant int) int32 {
	parity, edge := b.nodes[source].parity^b.terms[b.piece][variant], registerEdge{source, int32(variant)}
	target, exists := b.next.byParity[parity]
	if !exists {
		target = int32(len(b.nodes))
		b.nodes = append(b.nodes, registerNode{pieceCount: int32(b.piece + 1), parity: parity})
		b.next.nodes, b.next.byParity[parity] = append(b.next.nodes, target), target
	}
	if node := &b.nodes[target]; !slices.Contains(node.incoming, edge) {
		node.incoming, node.isSwitched = append(node.incoming, edge), exists || b.nodes[source].isSwitched
		b.hasJunction = b.hasJunction || exists
	}
	return target
}

// followVersions continues each path with its versions, and a path at a junction with all versions and all variants.
func (b *graphBuilder) followVersions() {
	for _, junction := range b.junctions {
		source, exists := b.current.byParity[b.convertToParity(junction, b.piece)]
		if !exists {
			continue
		}
		b.hasJunction, b.nodes[source].isSwitched = b.hasJunction || source > 0, source > 0
		var all []int
		isFollowed := map[int]bool{}
		for index, variants := range b.followed {
			if b.piece < len(variants) {
				all, isFollowed[variants[b.piece]] = append(all, index), true
			}
		}
		b.current.versions[source] = all
		for variant := range b.pieces[b.piece] {
			if source > 0 && !isFollowed[variant] {
				target := b.addEdge(source, variant)
				b.next.versions[target] = append(b.next.versions[target], all...)
			}
		}
	}
	for _, source := range b.current.nodes {
		slices.Sort(b.current.versions[source])
		for _, index := range slices.Compact(b.current.versions[source]) {
			if variants := b.followed[index]; b.piece < len(variants) {
				target := b.addEdge(source, variants[b.piece])
				b.next.versions[target] = append(b.next.versions[target], index)
			}
		}
	}
}

// addConvergingEdges adds the other variants that lead to a junction or, among few nodes, to another path.
func (b *graphBuilder) addConvergingEdges() {
	var targets []uint32
	if len(b.current.nodes)*len(b.next.nodes)*len(b.terms[b.piece]) <= coincidenceLimit {
		targets = slices.Sorted(maps.Keys(b.next.byParity))
	}
	for _, junction := range b.junctions {
		targets = append(targets, b.convertToParity(junction, b.piece+1))
	}
	for _, parity := range targets {
		for variant, term := range b.terms[b.piece] {
			if source, exists := b.current.byParity[parity^term]; exists {
				b.addEdge(source, variant)
			}
		}
	}
}

func (b *graphBuilder) finishLevel() {
	_, isPossibleLength := slices.BinarySearch(b.pieceCounts, b.piece+1)
	for _, node := range b.next.nodes {
		if !slices.ContainsFunc(b.next.versions[node], func(index int) bool { return index < len(b.baseVersions) }) {
			b.nodes[node].isSwitched = true
		}
		if isPossibleLength && b.nodes[node].isSwitched {
			sum := b.convertToSum(b.nodes[node].parity, b.piece+1)
			b.switchedNodes[sum] = append(b.switchedNodes[sum], node)
		}
	}
	clear(b.current.byParity)
	clear(b.current.versions)
	b.current, b.next = b.next, graphLevel{b.current.nodes[:0], b.current.byParity, b.current.versions}
	b.isIncomplete = len(b.nodes) > switchedNodeLimit+len(b.followed)*len(b.pieces)
}

// listPaths returns the paths to target, with a factor between each two nodes that all of them pass. isComplete is false if a
// factor has too many assignments.
func (g *registerGraph) listPaths(target int32) (product Product, isComplete bool) {
	product.PieceCount = int(g.nodes[target].pieceCount)
	// The path with the variants factor.Assignments[i] starts at starts[i].
	factor, starts := Factor{Assignments: [][]int{nil}}, []int32{target}
	for piece := product.PieceCount - 1; piece >= 0; piece-- {
		var assignments [][]int
		var sources []int32
		for index, start := range starts {
			variants := factor.Assignments[index]
			for _, edge := range g.nodes[start].incoming {
				assignments, sources = append(assignments, append(variants, int(edge.variant))), append(sources, edge.source)
				variants = slices.Clip(variants)
			}
		}
		if len(sources) > solutionLimit {
			return product, false
		}
		factor, starts = Factor{append(factor.Pieces, piece), assignments}, sources
		if slices.Min(starts) == slices.Max(starts) {
			product.Factors, factor, starts = append(product.Factors, factor), Factor{Assignments: [][]int{nil}}, starts[:1]
		}
	}
	return product, true
}
