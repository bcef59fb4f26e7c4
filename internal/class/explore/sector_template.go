package explore

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/lazydisk"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// The sectors of one write differ only in their bytes and their nodes. The first is explored, and becomes a template. For each
// further sector the element still runs once per possible content, on that sector's bytes. The template supplies only what the
// solver would derive again: which contents are possible, and the guard of each result. That is valid because renaming the nodes
// is an isomorphism of the order on all nodes that the exploration depends on. A sector that deviates in any way is explored.

var errDeviation = errors.New("the run deviates from its template")

// sectorTemplate is the exploration of an element whose runs each read the same whole sector, and nothing else.
type sectorTemplate struct {
	read   lazydisk.Read
	runs   []sectorRun
	result *elementResult
	reads  *branch.ReadSet

	// indexTemplate sets the following fields. file is nil if no sector can follow the template.
	isIndexed bool
	file      *lazydisk.Inode
	history   lazydisk.SectorHistory
	guards    []*guard.Template
	// fixedNodes are the other nodes of the sector's server on which the result depends.
	fixedNodes []persistence.Node

	// minimalGuards is nil or equivalent to guards.
	minimalGuards []*guard.Template
	// passedIndex is the latest index of a ForEach that has read such a sector, and has passed.
	passedIndex *indexTemplate
}

// sectorRun is the result of the element for one result of its read.
type sectorRun struct {
	data, result string
	err          error
	// dataIndex indexes SectorHistory.Values, and resultIndex the values of the element.
	dataIndex, resultIndex int
}

// sectorTemplates holds the latest template for each element key and local file.
type sectorTemplates struct {
	byKey map[string][]*sectorTemplate
	// context is reused by every call of deriveElement.
	context sectorContext
}

// exploreElement explores element, and records its runs if they may serve as a template.
func (x *explorer) exploreElement(element task.Element) *elementResult {
	if cases := listKnownCases(element); cases != nil {
		results, guards := make([]queryResult[string], len(cases)), make([]guard.Guard, len(cases))
		for index, current := range cases {
			results[index].value, guards[index] = current.Value, guard.Guard(current.Condition)
		}
		return &elementResult{variable: branch.NewVariable(results, guards).MakeOpaque()}
	}
	template, isTemplate := new(sectorTemplate), !x.options.DisablesTemplates
	variable := x.exploreText(element.Index%repeatInterval == 0, func(context task.Context) (string, error) {
		_, earlierReadCount := x.lazyDisks[0].GetLatestRead()
		result, err := element.Read(context, element.Index)
		read, readCount := x.lazyDisks[0].GetLatestRead()
		isTemplate = isTemplate && err == nil && readCount == earlierReadCount+1 && template.addRun(read, result)
		return result, err
	})
	if !isTemplate || len(template.runs) == 0 || x.exceedsQuota(0) {
		return &elementResult{variable: variable}
	}
	template.result = &elementResult{variable: variable, template: template}
	return template.result
}

// maximumTemplateRunCount bounds the runs of a template.
const maximumTemplateRunCount = 128

func (t *sectorTemplate) addRun(read *lazydisk.Read, result string) (isValid bool) {
	if len(t.runs) == 0 {
		t.read = *read
	}
	if !read.IsWholeSector() || read.Disk != t.read.Disk || read.Offset != t.read.Offset || read.Path != t.read.Path {
		return false
	}
	t.runs = append(slices.Grow(t.runs, 4), sectorRun{data: read.Data, result: result, err: read.Err})
	return len(t.runs) <= maximumTemplateRunCount
}

// addTemplate replaces the template for the same file.
func (s *sectorTemplates) addTemplate(key string, template *sectorTemplate) {
	if s.byKey == nil {
		s.byKey = map[string][]*sectorTemplate{}
	}
	templates := s.byKey[key]
	// A server holds the sectors of one key in one file at a time, so the list is no longer than that of the servers.
	if index := slices.IndexFunc(templates, func(other *sectorTemplate) bool { return other.read.Disk == template.read.Disk }); index >= 0 {
		templates[index] = template
	} else {
		s.byKey[key] = append(templates, template)
	}
}

// indexTemplate completes t before its first use, and reports whether a sector can follow it.
func (x *explorer) indexTemplate(t *sectorTemplate) bool {
	if t.isIndexed {
		return t.file != nil
	}
	t.isIndexed = true
	file, conditions := t.read.Disk.FindOnlyFile(t.read.Path)
	if file == nil || !file.DescribeSector(t.read.Offset, &t.history) {
		return false
	}
	for result, condition := range t.result.variable.VisitCases {
		template := x.table.NewTemplate(condition, t.history.Nodes)
		if result.err != nil || template == nil {
			return false
		}
		t.result.values, t.guards = append(t.result.values, result.value), append(t.guards, template)
	}
	distinctRuns := t.runs[:0]
	for _, run := range t.runs {
		run.dataIndex, run.resultIndex = slices.Index(t.history.Values, run.data), slices.Index(t.result.values, run.result)
		isRepeated := func(other sectorRun) bool {
			return other.err == nil && run.err == nil && other.dataIndex == run.dataIndex && other.resultIndex == run.resultIndex
		}
		// The variable lacks the result of a run whose path was empty.
		if run.resultIndex >= 0 && !slices.ContainsFunc(distinctRuns, isRepeated) {
			distinctRuns = append(distinctRuns, run)
		}
	}
	conditions = file.AppendSharedConditions(x.table, append(conditions, x.queryCondition), t.read.Offset)
	for _, condition := range conditions {
		x.table.VisitLiterals(condition, func(node persistence.Node, _ bool) { t.fixedNodes = x.appendFixedNode(t.fixedNodes, t, node) })
	}
	t.runs, t.result.nodes, t.file = distinctRuns, t.history.Nodes, file
	return true
}

// appendFixedNode appends node if it belongs to the server of t, and nodes lacks it.
func (x *explorer) appendFixedNode(nodes []persistence.Node, t *sectorTemplate, node persistence.Node) []persistence.Node {
	process := int(x.table.GetGraph().GetProcess(node))
	if process >= len(x.lazyDisks) || x.lazyDisks[process] != t.read.Disk || slices.Contains(nodes, node) {
		return nodes
	}
	return append(nodes, node)
}

// sectorContext is the context of the runs that follow a template. It has only GetDisk, and its disks have only ReadAt. Any
// other method panics, because the embedded interface is nil, and so ends the attempt.
type sectorContext struct {
	task.Context
	explorer *explorer
	disks    []sectorDisk
	// The first read selects template among candidates, and sets offset and history.
	candidates []*sectorTemplate
	template   *sectorTemplate
	offset     int64
	history    lazydisk.SectorHistory
	// readCount counts the reads of all runs, of which each must make one.
	runIndex, readCount int
	hasDeviated         bool
}

type sectorDisk struct {
	disk.Disk
	context  *sectorContext
	lazyDisk *lazydisk.Disk
}

func (c *sectorContext) GetDisk(server int) disk.Disk { return &c.disks[server] }

func (d *sectorDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	c := d.context
	if c.readCount++; c.readCount == 1 {
		c.template, c.offset = c.findTemplate(d.lazyDisk, offset), offset
	}
	t := c.template
	if t == nil || c.readCount != c.runIndex+1 ||
		d.lazyDisk != t.read.Disk || offset != c.offset || int64(len(buffer)) != t.read.Length || path != t.read.Path {
		c.hasDeviated = true
		panic(abort{errDeviation})
	}
	run := &t.runs[c.runIndex]
	return copy(buffer, c.history.Values[run.dataIndex]), run.err
}

// findTemplate returns the candidate whose file has an isomorphic sector at offset, or nil.
func (c *sectorContext) findTemplate(lazyDisk *lazydisk.Disk, offset int64) *sectorTemplate {
	x := c.explorer
	for _, t := range c.candidates {
		if t.read.Disk == lazyDisk && offset >= 0 && offset%t.read.Length == 0 && !x.engine.IsStale(t.reads) && x.indexTemplate(t) &&
			t.file.DescribeSector(offset, &c.history) && c.history.HasShapeOf(&t.history) &&
			x.table.GetGraph().IsOrderIsomorphism(t.history.Nodes, c.history.Nodes, t.fixedNodes) {
			return t
		}
	}
	return nil
}

// deriveElement returns the results of element, or nil if it follows no template.
func (x *explorer) deriveElement(element task.Element) (derived *elementResult) {
	c := &x.queries.templates.context
	if c.candidates = x.queries.templates.byKey[element.Key]; c.candidates == nil {
		return nil
	}
	for len(c.disks) < len(x.lazyDisks) {
		c.disks = append(c.disks, sectorDisk{context: c, lazyDisk: x.lazyDisks[len(c.disks)]})
	}
	c.explorer, c.template, c.readCount, c.hasDeviated = x, nil, 0, false
	// The general exploration repeats, and reports, any error or panic.
	_ = callProtected(func() error { derived = c.runElement(element); return nil })
	return derived
}

func (c *sectorContext) runElement(element task.Element) *elementResult {
	var buffer [4]string
	values := buffer[:0]
	for c.runIndex = 0; c.runIndex == 0 || c.runIndex < len(c.template.runs); c.runIndex++ {
		value, err := element.Read(c, element.Index)
		if err != nil || c.hasDeviated || c.readCount != c.runIndex+1 {
			return nil
		}
		// Both explorations number their distinct results in order of first appearance.
		index := slices.Index(values, value)
		if index < 0 {
			index, values = len(values), append(values, value)
		}
		if index != c.template.runs[c.runIndex].resultIndex {
			return nil
		}
	}
	c.explorer.result.RunCount += int64(len(c.template.runs))
	work := templateWork * Work(len(c.template.runs))
	c.explorer.chargedWork, c.explorer.queryWork = c.explorer.chargedWork+work, c.explorer.queryWork+work
	storage := new(struct {
		elementResult
		nodeArray  [2]persistence.Node
		valueArray [2]string
	})
	storage.template = c.template
	storage.nodes, storage.values = append(storage.nodeArray[:0], c.history.Nodes...), append(storage.valueArray[:0], values...)
	return &storage.elementResult
}
