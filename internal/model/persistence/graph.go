// Package persistence splits the disk calls of a trace into micro-operations, and joins them with
// the events in one directed acyclic graph. A down-closed set of its nodes is a cut together with a
// crash state that the cut permits.
package persistence

import (
	"math"
	"sort"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// Node is an event, or the persistence of a micro-operation. Indexes are topological, and an event's
// persist nodes directly follow its own.
type Node int32

// Sentinels for nodes and events. They compare below and above every index.
const (
	none  = -1
	never = math.MaxInt32
)

// Inode is unique across servers. 0 is none.
type Inode = trace.Inode

// EffectKind is the type of an Effect.
type EffectKind uint8

// The effect kinds.
const (
	// SetEntry sets the entry Name of the directory Inode to Child, or clears it if Child is 0.
	SetEntry EffectKind = iota
	// SetAttribute sets the extended attribute Name to Data.
	SetAttribute
	// SetSize sets the size to Offset. It changes no sector.
	SetSize
	// SetSector sets the sector at byte Offset to Data, padded with zeros.
	SetSector
	// ZeroFrom zeroes all sectors from the sector-aligned Offset on.
	ZeroFrom
)

// Effect is one assignment that a micro-operation makes to the image. Effects apply in the order of
// Rank, and the last one wins. Data is shared with the trace and must not be modified.
type Effect struct {
	Kind         EffectKind
	Inode, Child Inode
	// Rank is the node of the micro-operation. For the reuse of a truncated sector, it is that of the truncate's event.
	Rank   Node
	Name   string
	Offset int64
	Data   []byte
}

// InodeState is an inode on the initial disks. It must not be modified.
type InodeState struct {
	Kind       disk.Kind
	Server     int32
	Entries    map[string]Inode
	Attributes map[string]string
	// Size and Sectors are the content of a file, or the target of a symbolic link. Sectors is ascending, and omits holes.
	Size    int64
	Sectors []Sector
}

// Sector is the content at Offset. Data is padded with zeros, and shares the memory of the trace.
type Sector struct {
	Offset int64
	Data   []byte
}

// GetSector returns the data of the sector at offset, given the sector size of the inode's server.
func (s *InodeState) GetSector(offset, sectorSize int64) []byte {
	index := int(min(offset/sectorSize, int64(len(s.Sectors))))
	if index == len(s.Sectors) || s.Sectors[index].Offset != offset {
		index = sort.Search(index, func(earlier int) bool { return s.Sectors[earlier].Offset >= offset })
	}
	if index < len(s.Sectors) && s.Sectors[index].Offset == offset {
		return s.Sectors[index].Data
	}
	return nil
}

// Graph has a node per event and per micro-operation, and an edge a → b wherever b implies a:
// happens-before, execute → persist, the models' orderings, and persist → the sync that forces it.
// It is immutable, and safe for concurrent use.
type Graph struct {
	Trace *trace.Trace
	Order *trace.Order

	nodes []nodeRecord
	// eventNodes has one more element than Trace.Events: the node count.
	eventNodes []Node
	// The predecessors and effects of node n are at [offsets[n]:offsets[n+1]].
	predecessorOffsets, effectOffsets []int32
	predecessors                      []Node
	effects                           []Effect
	inodes                            []InodeState

	chainCount int
	// sideClocks backs the clocks of nodes.
	sideClocks []Node
}

// GetNodeCount returns the number of nodes.
func (g *Graph) GetNodeCount() int { return len(g.nodes) }

// GetPredecessors returns the sources of the edges into node, which are close to the transitive
// reduction. The caller must not modify them.
func (g *Graph) GetPredecessors(node Node) []Node {
	end := g.predecessorOffsets[node+1]
	return g.predecessors[g.predecessorOffsets[node]:end:end]
}

// IsPersist reports whether node is a micro-operation instead of an event.
func (g *Graph) IsPersist(node Node) bool { return int(g.nodes[node].chain) >= len(g.Trace.Processes) }

// GetProcess returns the index in Trace.Processes of the process of node.
func (g *Graph) GetProcess(node Node) int32 { return g.nodes[node].process }

// GetEvent returns the event that node is, or that made the micro-operation.
func (g *Graph) GetEvent(node Node) int32 { return g.nodes[node].event }

func (g *Graph) getOp(node Node) trace.Op { return g.Trace.Events[g.GetEvent(node)].Op }

// GetEventNode returns the node of an event.
func (g *Graph) GetEventNode(event int32) Node { return g.eventNodes[event] }

// GetPersistNodes returns the half-open range of the micro-operations of an event.
func (g *Graph) GetPersistNodes(event int32) (first, end Node) {
	return g.eventNodes[event] + 1, g.eventNodes[event+1]
}

// GetForcingEvent returns the first sync call that forces the persist node, directly or through
// the model's orderings, or trace.None.
func (g *Graph) GetForcingEvent(node Node) int32 {
	if event := g.nodes[node].forcingEvent; event != never {
		return event
	}
	return trace.None
}

// GetEffects returns what a persist node does to the image. The caller must not modify the result.
func (g *Graph) GetEffects(node Node) []Effect {
	end := g.effectOffsets[node+1]
	return g.effects[g.effectOffsets[node]:end:end]
}

// EffectCount is the number of effects on one inode.
type EffectCount struct{ Total, SetSector, SetSize int32 }

// CountEffects returns an element for each inode.
func (g *Graph) CountEffects() []EffectCount {
	counts := make([]EffectCount, len(g.inodes))
	for index := range g.effects {
		count := &counts[g.effects[index].Inode]
		switch count.Total++; g.effects[index].Kind {
		case SetSector:
			count.SetSector++
		case SetSize:
			count.SetSize++
		default:
		}
	}
	return counts
}

// GetRoot returns the root directory of a server.
func (g *Graph) GetRoot(server int) Inode { return trace.GetRoot(server) }

// GetInodeCount returns an exclusive upper bound of all inodes. It counts the unused inode 0.
func (g *Graph) GetInodeCount() int { return len(g.inodes) }

// GetInitialInode returns an inode as the setup left it. If the trace creates the inode later, it has
// only a kind, a server and the target of a symbolic link.
func (g *Graph) GetInitialInode(inode Inode) *InodeState { return &g.inodes[inode] }
