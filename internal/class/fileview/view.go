package fileview

import (
	"bytes"
	"errors"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// View evaluates a Description for one pair after another. It is not safe for concurrent use.
type View struct {
	implicants
	roots      []guard.Guard
	nodes      []*Node
	sectorSize int64
	// changes caches listChanges by the root of the first case.
	changes map[int][]persistence.Node

	// The other fields describe the files of the current pair. image is nil if they cannot all be read.
	image     *image.Image
	files     []image.File
	byPath    map[string]*Node
	fileSizes map[*Node]int64
}

// NewView validates a description, which comes from a target.
func NewView(g *persistence.Graph, description Description) (*View, error) {
	v := &View{implicants: implicants{table: guard.NewTable(g)}, nodes: description.Nodes, sectorSize: int64(g.Trace.Servers[0].SectorSize)}
	v.changes = map[int][]persistence.Node{}
	var err error
	if v.roots, err = v.table.Import(description.Guards); err != nil {
		return nil, err
	}
	isValid := len(v.roots) > 0 && len(v.nodes) > 0 && !slices.Contains(v.nodes, nil)
	for index := 0; isValid && index < len(v.nodes); index++ {
		node := v.nodes[index]
		checkCases := func(cases []Case, maxNumber int64) {
			isValid = isValid && !slices.ContainsFunc(cases, func(c Case) bool {
				return c.Root < 0 || c.Root >= len(v.roots) || c.Number < 0 || c.Number > maxNumber
			})
		}
		checkCases(node.Size, int64(len(node.Sectors))*v.sectorSize)
		for _, cases := range slices.AppendSeq(slices.Clip(node.Sectors), maps.Values(node.Entries)) {
			checkCases(cases, int64(len(v.nodes)-1))
		}
	}
	if !isValid {
		return nil, errors.New("the target returned a malformed description of its files")
	}
	return v, nil
}

func (v *View) setPair(pair persistence.Set) {
	if v.byPath != nil && slices.Equal(pair, v.pair) {
		return
	}
	v.selectPair(pair)
	v.fileSizes = map[*Node]int64{}
	v.image, v.files, v.byPath = nil, nil, map[string]*Node{}
	if v.isTrue(v.roots[0]) && v.addFiles(v.nodes[0], "/", map[*Node]bool{}) {
		v.image, _ = image.NewFromFiles(v.files, v.sectorSize) // Such files break the file system's own contract.
	}
}

// findCase returns the current value of a location, or nil if it is an error.
func (v *View) findCase(cases []Case) *Case {
	index := slices.IndexFunc(cases, func(c Case) bool { return v.isTrue(v.roots[c.Root]) })
	if index < 0 || cases[index].IsError {
		return nil
	}
	return &cases[index]
}

// addFiles adds node and all below it, and reports whether they can be read.
func (v *View) addFiles(node *Node, nodePath string, isVisited map[*Node]bool) bool {
	if v.byPath[nodePath] = node; !node.IsDirectory {
		return v.addContent(node, nodePath)
	}
	if isVisited[node] {
		return false
	}
	if isVisited[node] = true; nodePath != "/" {
		v.files = append(v.files, image.File{Path: nodePath, IsDirectory: true})
	}
	for _, name := range slices.Sorted(maps.Keys(node.Entries)) {
		child := v.findCase(node.Entries[name])
		if child == nil || child.Number > 0 && !v.addFiles(v.nodes[child.Number], path.Join(nodePath, name), isVisited) {
			return false
		}
	}
	return true
}

func (v *View) addContent(node *Node, nodePath string) bool {
	size := v.findCase(node.Size)
	if size == nil {
		return false
	}
	file := image.File{Path: nodePath, Size: size.Number}
	v.fileSizes[node] = file.Size
	for _, cases := range node.Sectors[:(file.Size+v.sectorSize-1)/v.sectorSize] {
		sector := v.findCase(cases)
		if sector == nil {
			return false
		}
		file.Sectors = append(file.Sectors, sector.Data)
	}
	v.files = append(v.files, file)
	return true
}

// Build returns the recovered files of pair, or nil if recovery or a read fails.
func (v *View) Build(pair persistence.Set) *image.Image {
	v.setPair(pair)
	return v.image
}

// FindDependencies returns the nodes that decide the results of accesses, or else that there are no files.
func (v *View) FindDependencies(pair persistence.Set, accesses []image.Access) image.Dependencies {
	v.setPair(pair)
	v.clearImplicant()
	if v.addImplicant(v.roots[0]); v.image == nil {
		accesses = []image.Access{{Kind: image.TreeAccess, Path: "/"}}
	}
	sizes := map[*Node]*Case{}
	for _, access := range accesses {
		v.addAccess(access, sizes)
	}
	return v.dependencies
}

// addAccess extends the implicant. sizes holds the files whose size it already decides.
func (v *View) addAccess(access image.Access, sizes map[*Node]*Case) {
	node := v.byPath[access.Path]
	switch {
	case access.Kind == image.LookupAccess:
		if directory := v.byPath[path.Dir(access.Path)]; directory != nil {
			v.addExactValue(directory.Entries[path.Base(access.Path)])
		}
	case node == nil || access.Kind == image.AttributeAccess || access.Kind == image.LinkCountAccess:
	case access.Kind == image.BytesAccess:
		v.addRange(node, access.Offset, min(access.Offset+access.Length, v.fileSizes[node]))
	case node.IsDirectory:
		for _, name := range slices.Sorted(maps.Keys(node.Entries)) {
			// The link count of a directory reveals only its subdirectories.
			isDirectory := func(c Case) bool { return c.Number > 0 && v.nodes[c.Number].IsDirectory }
			if access.Kind != image.StatusAccess || slices.ContainsFunc(node.Entries[name], isDirectory) {
				v.addExactValue(node.Entries[name])
			}
			if access.Kind == image.TreeAccess {
				v.addAccess(image.Access{Kind: image.TreeAccess, Path: path.Join(access.Path, name), Length: image.WholeLength}, sizes)
			}
		}
	default:
		if sizes[node] == nil {
			v.addExactValue(node.Size)
			sizes[node] = v.findCase(node.Size)
		}
		if size := sizes[node]; size != nil {
			v.addRange(node, access.Offset, min(access.Offset+access.Length, size.Number))
		}
	}
}

// addExactValue decides a location. As image.Builder does, it first adds the earlier changes that the decision
// implies, so that a search tries all earlier values at once.
func (v *View) addExactValue(cases []Case) {
	index, start := slices.IndexFunc(cases, func(c Case) bool { return v.isTrue(v.roots[c.Root]) }), len(v.dependencies.In)
	if index < 0 {
		return
	}
	if v.addImplicant(v.roots[cases[index].Root]); len(v.dependencies.In) == start {
		return
	}
	latest := v.dependencies.In[start]
	implied := slices.DeleteFunc(slices.Clone(v.listChanges(cases)), func(node persistence.Node) bool {
		return node >= latest || !v.table.GetGraph().Precedes(node, latest)
	})
	v.dependencies.In = slices.Insert(v.dependencies.In, start, implied...)
}

// listChanges returns the nodes that the cases of a location depend on, in ascending order.
func (v *View) listChanges(cases []Case) []persistence.Node {
	nodes, isKnown := v.changes[cases[0].Root]
	if !isKnown {
		for _, c := range cases {
			v.table.VisitLiterals(v.roots[c.Root], func(node persistence.Node, _ bool) { nodes = append(nodes, node) })
		}
		slices.Sort(nodes)
		nodes = slices.Compact(nodes)
		v.changes[cases[0].Root] = nodes
	}
	return nodes
}

// addRange rules out each value of a sector that differs from the current one between start and end.
func (v *View) addRange(node *Node, start, end int64) {
	for offset := start - start%v.sectorSize; 0 <= start && start < end && offset < end; offset += v.sectorSize {
		getBytes := func(c *Case) []byte {
			length := int64(len(c.Data))
			return bytes.TrimRight(c.Data[min(max(start-offset, 0), length):min(end-offset, length)], "\x00")
		}
		cases := node.Sectors[offset/v.sectorSize]
		current := v.findCase(cases)
		for index := range cases {
			if other := &cases[index]; other != current && (current == nil || other.IsError || !bytes.Equal(getBytes(current), getBytes(other))) {
				v.addImplicant(v.roots[other.Root])
			}
		}
	}
}
