package statespace

import (
	"cmp"
	"slices"
)

// chain is an ascending sequence of the modules of one server, or of the events of one process.
type chain struct {
	elements []int32
	process  int32
	isEvent  bool
	// sharedDegree is the number of neighboring chains, or 0 if the chain is private.
	sharedDegree int
}

const (
	// maxPrivateDegree is the number of neighbors up to which a chain of modules is private, as the sizes of one file are.
	maxPrivateDegree = 12
	// maxLinkingCubeSize is the number of literals up to which a cube makes its chains neighbors.
	maxLinkingCubeSize = 4
	// A process is central if it has at most 1/centralShare of the private chains of another, as a metadata server does.
	centralShare = 5
)

// variableOrder is an order of the variables in the diagrams, on which their size depends.
type variableOrder uint8

const (
	// orderByTime has the shared chains first, and then the others by their first element. It suits a root per file.
	orderByTime variableOrder = iota
	// orderByProcess has the chains of each process together, starting with the central ones. It suits a product of all roots.
	orderByProcess
)

// listChains partitions the elements into chains.
func (b *factorBuilder) listChains() (chains []chain) {
	partition, _ := b.poset.partitionChains(&b.covers)
	for _, elements := range partition {
		if !b.isEvent.Contains(int(elements[0])) {
			slices.Reverse(elements)
			chains = append(chains, chain{elements: elements, process: b.poset.elements[elements[0]].server})
		}
	}
	// Unlike a chain of modules, a chain of events continues past the elements between two of its own.
	openChains := map[int32]int{}
	for vertex, index := range b.indexes {
		if index == noVertex || b.modules[vertex] != nil {
			continue
		}
		open, exists := openChains[b.processes[vertex]]
		if !exists || !b.poset.getDown(int(index)).Contains(int(chains[open].elements[len(chains[open].elements)-1])) {
			open, chains = len(chains), append(chains, chain{process: b.processes[vertex], isEvent: true})
			openChains[b.processes[vertex]] = open
		}
		chains[open].elements = append(chains[open].elements, index)
	}
	return chains
}

// setSharedDegrees counts the chains that an edge or a small cube connects to each.
func (b *factorBuilder) setSharedDegrees(chains []chain) {
	chainOf := make([]uint64, len(b.poset.elements))
	for position, c := range chains {
		for _, index := range c.elements {
			chainOf[index] = uint64(position)
		}
	}
	var pairs []uint64
	linkElements := func(first int32, others []int32) {
		for _, second := range others {
			if x, y := chainOf[first], chainOf[second]; x != y {
				pairs = append(pairs, min(x, y)<<32|max(x, y))
			}
		}
	}
	for index := range int32(len(chainOf)) {
		linkElements(index, b.covers.getNeighbors(index))
	}
	for _, c := range b.cubes {
		if len(c.full)+len(c.empty) <= maxLinkingCubeSize {
			elements := slices.Concat(c.full, c.empty)
			for position, index := range elements {
				linkElements(index, elements[:position])
			}
		}
	}
	slices.Sort(pairs)
	b.budget.addWork(linkChainsCost, len(pairs), 0)
	for _, pair := range slices.Compact(pairs) {
		chains[pair>>32].sharedDegree++
		chains[uint32(pair)].sharedDegree++
	}
	for position, c := range chains {
		if c.sharedDegree <= maxPrivateDegree && !c.isEvent {
			chains[position].sharedDegree = 0
		}
	}
}

func (b *factorBuilder) sortChains(chains []chain, order variableOrder) []chain {
	b.setSharedDegrees(chains)
	slices.SortFunc(chains, func(x, y chain) int { return cmp.Or(y.sharedDegree-x.sharedDegree, int(x.elements[0]-y.elements[0])) })
	if order == orderByTime {
		return chains
	}
	centralDegrees, privateCounts, maxPrivateCount := map[int32]int{}, map[int32]int{}, 0
	for _, c := range chains {
		if c.sharedDegree == 0 {
			privateCounts[c.process]++
			maxPrivateCount = max(maxPrivateCount, privateCounts[c.process])
		}
	}
	for _, c := range chains {
		if centralShare*privateCounts[c.process] <= maxPrivateCount {
			centralDegrees[c.process] = max(centralDegrees[c.process], 1+c.sharedDegree)
		}
	}
	slices.SortStableFunc(chains, func(x, y chain) int {
		return cmp.Or(centralDegrees[y.process]-centralDegrees[x.process], int(x.process-y.process))
	})
	return chains
}
