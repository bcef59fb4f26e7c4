package fileview

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Contents holds every size and sector of one regular file.
type Contents struct {
	// Table is new, so its terms depend on the file alone.
	Table *guard.Table
	// Roots is indexed by Case.Root.
	Roots      []guard.Guard
	SectorSize int64
	Sizes      []Case
	// Sectors covers the largest size. A sector without cases always holds zeros.
	Sectors [][]Case
}

// FindFile returns a number that identifies the regular file at imagePath in all pairs, or 0 if pair has none.
func (v *View) FindFile(pair persistence.Set, imagePath string) int32 {
	v.setPair(pair)
	node := v.byPath[imagePath]
	if node == nil || node.IsDirectory {
		return 0
	}
	return int32(slices.Index(v.nodes, node))
}

// DescribeFile describes a result of FindFile.
func (v *View) DescribeFile(fileID int32) Contents {
	var roots []guard.Guard
	renumberCases := func(cases []Case) []Case {
		cases = slices.Clone(cases)
		for index := range cases {
			roots = append(roots, v.roots[cases[index].Root])
			cases[index].Root = len(roots) - 1
		}
		return cases
	}
	node := v.nodes[fileID]
	contents := Contents{Table: guard.NewTable(v.table.GetGraph()), SectorSize: v.sectorSize, Sizes: renumberCases(node.Size)}
	for _, cases := range node.Sectors {
		contents.Sectors = append(contents.Sectors, renumberCases(cases))
	}
	contents.Roots, _ = contents.Table.Import(v.table.Export(roots)) // Both tables have one graph.
	return contents
}

// DescribeHistory returns the contents of a file on a disk of g.
func DescribeHistory(g *persistence.Graph, history image.FileHistory) Contents {
	contents := Contents{Table: guard.NewTable(g), SectorSize: history.SectorSize}
	contents.Sizes = contents.addAssignments(history.Sizes)
	for _, size := range history.Sizes {
		for int64(len(contents.Sectors))*history.SectorSize < size.Size {
			contents.Sectors = append(contents.Sectors, contents.addAssignments(history.Sectors[int64(len(contents.Sectors))]))
		}
	}
	return contents
}

func (c *Contents) addAssignments(assignments []image.Assignment) (cases []Case) {
	lacksLater := guard.True
	for _, assignment := range slices.Backward(assignments) {
		isPersisted := guard.True
		if assignment.Node != image.NoNode {
			isPersisted = c.Table.NewLiteral(assignment.Node)
		}
		cases = append(cases, Case{Root: len(c.Roots), Number: assignment.Size, Data: assignment.Data})
		c.Roots = append(c.Roots, c.Table.And(isPersisted, lacksLater))
		lacksLater = c.Table.And(isPersisted.Not(), lacksLater)
	}
	slices.Reverse(cases)
	return cases
}
