package lazy

import (
	"cmp"
	"slices"
	"syscall"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// stepsPerCall is what the stock interpreter charges for a call of a method of io.
const stepsPerCall = 50

const readLimitReason = "restart reads or changes a stored file of more than 1 GiB"

// ioModule is the argument io. Its methods take stock arguments, and return lazy values.
var ioModule *starlarkstruct.Module

func init() { // An initializer would refer to itself through the methods.
	ioModule = script.NewCheckModule(func(thread *starlark.Thread) script.Checker {
		return checker{thread.Local(evaluatorLocalName).(*evaluator)}
	})
	initializeRestartModule()
}

// callIOMethod handles the arguments that stay lazy, and otherwise is the general form.
func (e *evaluator) callIOMethod(builtin *starlark.Builtin, positional []value, keywords []starlark.Tuple) value {
	e.chargeSteps(stepsPerCall)
	name := builtin.Name()
	callWith := func(positional ...value) value {
		return e.applyStock(flattenArguments(positional, keywords), func(operands []value) (value, error) {
			return e.callStock(builtin, operands, len(positional))
		})
	}
	if len(keywords) == 1 && keywords[0][0] == starlark.String("data") && (len(positional) == 2) == (name == "holds" || name == "expect") {
		if _, isChecksum := findAlgorithm(name); isChecksum || len(positional) == 2 {
			positional, keywords = append(slices.Clip(positional), keywords[0][1]), nil
		}
	}
	for name == "for_each" && len(positional) < 2 {
		parameter := []starlark.String{"items", "function"}[len(positional)]
		index := slices.IndexFunc(keywords, func(keyword starlark.Tuple) bool { return keyword[0] == parameter })
		if index < 0 {
			break
		}
		positional, keywords = append(slices.Clip(positional), keywords[index][1]), slices.Concat(keywords[:index], keywords[index+1:])
	}
	switch algorithm, isChecksum := findAlgorithm(name); {
	case len(keywords) > 0:
	case isChecksum && len(positional) == 1:
		return e.computeChecksum(algorithm, positional[0])
	case (name == "holds" || name == "expect") && len(positional) == 3 && !isStock(positional[2]):
		return e.forkOnValues(positional, func(arguments []value) value {
			if result := e.compareLazyData(name == "expect", arguments); result != nil {
				return result
			}
			return callWith(arguments...)
		})
	case name == "reached" && len(positional) == 1 && !isStock(positional[0]):
		if delayed, isThunk := positional[0].(*thunk); isThunk {
			positional = []value{delayed.compute()}
		}
		if result := e.mapReached(positional[0]); result != nil {
			return result
		}
	case name == "for_each" && len(positional) == 2:
		e.forkOnValue(positional[1], func(function value) value {
			if _, isClosure := function.(*closure); isClosure {
				return starlark.None
			}
			return callWith(starlark.Tuple{}, function)
		})
		return requireFlow(e.iterateValue(positional[0], func(item value, _ *junction) value {
			e.chargeSteps(stepsPerCall)
			return e.forkOnValue(positional[1], func(function value) value {
				callback, isFunction := function.(*starlark.Function)
				if e.isInlineCallback(function) || isFunction && mayHoldContainer(item) && e.call.Host.MayMutateItem(callback) {
					return e.callCallback(function, item)
				}
				return callWith(starlark.Tuple{item}, function)
			})
		}))
	case name == "for_each_name" && len(positional) == 2:
		if function, isClosure := positional[1].(*closure); isClosure {
			return e.forkOnStock(positional[0], func(argument value) value {
				path, isPath := argument.(starlark.String)
				e.abandonWhere(newCondition(!isPath))
				return e.callForEachNameInOrder(string(path), function)
			})
		}
	}
	return callWith(positional...)
}

// isInlineCallback reports whether for_each and for_each_name are plain loops for function, whatever the items.
func (e *evaluator) isInlineCallback(function value) bool {
	_, isClosure := function.(*closure)
	callback, isFunction := function.(*starlark.Function)
	return e.call.IsSequential || isClosure || isFunction && !e.call.Host.IsTopLevel(callback)
}

func (e *evaluator) callForEachNameInOrder(path string, function value) value {
	return e.forkOnKind("for_each_name", path, disk.Directory, func(node fsview.Node) value {
		return requireFlow(e.iterateValue(e.newList(e.listNames(node)), func(name value, _ *junction) value {
			return e.callCallback(function, name)
		}))
	})
}

func mayHoldContainer(v value) bool {
	return slices.ContainsFunc(listCases(v), func(current guarded) bool {
		tuple, _ := current.value.(starlark.Tuple)
		return getContainer(current.value) != nil || isListThunk(current.value) || slices.ContainsFunc(tuple, mayHoldContainer)
	})
}

// callCallback calls a callback of for_each or for_each_name in the flow. It has its own steps, as it has in a task.
func (e *evaluator) callCallback(function, item value) value {
	stepCount, position := e.stepCount, e.position
	e.stepCount = 0
	e.recordVerdict(function, e.callValue(function, []value{ioModule, item}, nil))
	e.stepCount, e.position = stepCount, position
	return starlark.None
}

func findAlgorithm(name string) (checksum.Algorithm, bool) {
	for algorithm := range checksum.AlgorithmCount {
		if algorithm.String() == name {
			return algorithm, true
		}
	}
	return 0, false
}

// compareLazyData implements holds and expect for a text or a digest. It returns nil for other arguments.
func (e *evaluator) compareLazyData(isRequired bool, arguments []value) value {
	path, isPath := arguments[0].(starlark.String)
	offset, isOffset := asInteger(arguments[1])
	length := newConstant(-1)
	switch expected := arguments[2].(type) {
	case *text:
		length = expected.length
	case *digest:
		length = newConstant(int64(expected.getFixedLength()))
	}
	if !isPath || !isOffset || offset < 0 || length.minimum < 0 {
		return nil
	}
	holds := e.forkOnNode(string(path), func(node fsview.Node) value {
		if node.Kind != disk.File {
			return starlark.False
		}
		stored := e.readText(node, offset, length.maximum)
		_, stored.isBytes, _ = asString(e.getSample(arguments[2]))
		return newBoolean(e.testEqualValues(stored.getSubtext(0, e.getMinimum(stored.length, length)), arguments[2], 0))
	})
	if !isRequired {
		return holds
	}
	e.failWhere(e.getTruth(holds).Not(), string(path)+": expected other data")
	return starlark.None
}

// file is the state of one file in all crashes.
type file struct {
	source
	size number
	// failed is the condition that reading the size returns an error.
	failed condition
	// cells holds the loaded cells by index. tearBytes is the result of getTearBytes when there were tearCellCount.
	cells         map[int64]*cell
	tearBytes     []byte
	tearCellCount int
	// listSectorCases is fsview.File.ListSectorCases.
	listSectorCases func(index int64) []task.Case
}

func (e *evaluator) openFile(node fsview.Node) *file {
	opened := e.files[node.Handle]
	if opened == nil {
		sectors, cells := e.call.View.FileSystem.OpenFile(node), map[int64]*cell{}
		thresholds, failed := e.ListThresholds(sectors.Key, sectors.GetSize)
		opened = &file{failed: failed, cells: cells, source: source{cellLength: sectors.SectorSize, getCell: func(index int64) *cell {
			if cells[index] == nil {
				cells[index] = e.loadCell(sectors, index)
			}
			return cells[index]
		}}}
		if opened.listSectorCases = sectors.ListSectorCases; len(thresholds.Values) > 0 {
			opened.size = newNumber(thresholds.Values, func(index int) condition { return thresholds.AtLeast[index] })
		}
		e.files[node.Handle] = opened
	}
	e.abandonWhere(opened.failed)
	return opened
}

func (e *evaluator) loadCell(sectors *fsview.File, index int64) *cell {
	cases, failed := e.ListElementCases(sectors.GetSector(index * sectors.SectorSize))
	if len(cases) == 0 {
		cases = []task.Case{{Condition: always, Value: string(make([]byte, sectors.SectorSize))}}
	}
	e.workLimit += int64(len(cases)-1) * workPerVariant
	loaded := &cell{failed: failed, variants: make([]string, len(cases)), conditions: make([]condition, len(cases))}
	for variant, current := range cases {
		loaded.variants[variant], loaded.conditions[variant] = current.Value, current.Condition
	}
	return loaded
}

// readText returns up to length bytes of a file from offset. The stock interpreter decides where a read returns an error.
func (e *evaluator) readText(node fsview.Node, offset, length int64) *text {
	return e.openText(node, offset, length, false)
}

// openContent is readText for a whole file that is about to change. It loads in advance only the cells that may have an error.
func (e *evaluator) openContent(node fsview.Node) *text {
	return e.openText(node, 0, fsview.MaximumOffset, true)
}

func (e *evaluator) openText(node fsview.Node, offset, length int64, defersCells bool) *text {
	if content := e.call.Overlay.getContent(node); content != nil {
		offset = min(offset, fsview.MaximumOffset)
		available := content.length.addConstant(-offset).clampRange(0, length)
		if !defersCells {
			e.abandonCall(available.testAtLeast(fsview.MaximumReadLength+1), readLimitReason)
		}
		return content.getSubtext(offset, available)
	}
	opened := e.openFile(node)
	available := opened.size.addConstant(-min(offset, fsview.MaximumOffset)).clampRange(0, length)
	if available.maximum > fsview.MaximumReadLength {
		e.abandonCall(available.testAtLeast(fsview.MaximumReadLength+1), readLimitReason)
		available = e.narrowNumber(available).clampRange(0, fsview.MaximumReadLength)
	}
	var failures []condition
	for index := offset / opened.cellLength; available.maximum > 0 && index*opened.cellLength < offset+available.maximum; index++ {
		if defersCells && opened.listSectorCases != nil && opened.listSectorCases(index) != nil {
			continue
		}
		if failed := opened.getCell(index).failed; failed != never {
			failures = append(failures, failed)
		}
	}
	e.chargeWork(int(available.maximum / opened.cellLength))
	e.abandonWhere(e.Or(failures...))
	return &text{isBytes: true, spans: []span{{&opened.source, offset, 0, available.maximum}}, length: available}
}

// listQueryCases abandons the states in which query returns an error, and returns its other cases.
func (e *evaluator) listQueryCases(query fsview.Query) []task.Case {
	e.chargeWork(forkWork)
	cases, failed := e.ListCases(query.Key, query.Function)
	e.abandonWhere(failed)
	return cases
}

// evaluatePredicate returns the result of a query that returns "true" or "false".
func (e *evaluator) evaluatePredicate(query fsview.Query) value {
	for _, current := range e.listQueryCases(query) {
		if current.Value == "true" {
			return newBoolean(current.Condition)
		}
	}
	return starlark.False
}

func (e *evaluator) forkOnNode(path string, body func(fsview.Node) value) value {
	e.beginRead(path)
	if e.restart != nil {
		return e.forkOnRestartNode(path, body)
	}
	cases := e.listQueryCases(e.call.View.QueryNode(path))
	partition := make([]condition, len(cases))
	for index, current := range cases {
		partition[index] = current.Condition
	}
	return e.forkFlow(partition, func(index int) value { return body(fsview.DecodeNode(cases[index].Value)) })
}

// forkOnKind is forkOnNode, and fails the states in which path names nothing of the expected kind.
func (e *evaluator) forkOnKind(operation, path string, expected disk.Kind, body func(fsview.Node) value) value {
	e.admitPath(path, expected == disk.Directory)
	return e.forkOnNode(path, func(node fsview.Node) value {
		err := node.RequireKind(expected)
		if err == nil {
			return body(node)
		}
		if e.restart == nil || e.restart.attemptFrame == nil {
			return e.raiseError(disk.WrapError(operation, path, err))
		}
		return e.forkOnLink(e.requirePath(starlark.String(path)), func(_ link, parentError error) value {
			return e.raiseError(disk.WrapError(operation, path, cmp.Or(parentError, err)))
		})
	})
}

// listing is the names of one directory in all crashes.
type listing struct {
	names  []guarded
	failed condition
}

func (e *evaluator) listStoredNames(directory fsview.Node) []guarded {
	result, isKnown := e.listings[directory.Handle]
	if !isKnown {
		var names []task.Case
		names, result.failed = e.ListSpawns(func(context task.Context) error {
			return getStoredFileSystem(e.call.View).SpawnForEachName(context, "", "", directory)
		})
		for _, name := range names {
			result.names = append(result.names, guarded{name.Condition, starlark.String(name.Value)})
			e.listedDirectories[listedName{name.Condition, name.Value}] = directory
			e.listedDirectories[listedName{name.Condition.Not(), name.Value}] = directory
		}
		e.listings[directory.Handle] = result
	}
	e.abandonWhere(result.failed)
	return result.names
}

func (e *evaluator) spawnTask(key string, isSpawned condition) {
	path := e.getWidePath()
	if isSpawned != always {
		path = append(path, isSpawned)
	}
	e.chargeWork(forkWork + len(path)/4)
	e.result.Spawns = append(e.result.Spawns, Spawn{path, key})
}

// checker implements script.Checker.
type checker struct{ *evaluator }

func (c checker) HasPath(path string) (value, error) {
	c.beginRead(path)
	if c.restart != nil {
		return c.testRestartPath(path), nil
	}
	return c.evaluatePredicate(c.call.View.QueryExistence(path)), nil
}

func (c checker) GetSize(path string) (value, error) {
	return c.forkOnKind("size", path, disk.File, func(node fsview.Node) value { return c.getFileSize(node).toValue() }), nil
}

func (c checker) ListDirectory(path string) (value, error) {
	return c.forkOnKind("list_dir", path, disk.Directory, func(node fsview.Node) value { return c.newList(c.listNames(node)) }), nil
}

func (c checker) ReadFile(path string, offset, length int64) (value, error) {
	if offset < 0 {
		c.beginRead(path)
		return c.raiseError(disk.WrapError("read_file", path, syscall.EINVAL)), nil
	}
	maximumLength := length
	if length < 0 {
		maximumLength = fsview.MaximumOffset
	}
	return c.forkOnKind("read_file", path, disk.File, func(node fsview.Node) value {
		c.abandonWrongRead(node, offset, length)
		return c.simplifyText(c.readText(node, offset, maximumLength))
	}), nil
}

// abandonWrongRead leaves the states of fsview.View.QueryWrongRead to the stock interpreter, which reports the failure.
func (e *evaluator) abandonWrongRead(node fsview.Node, offset, length int64) {
	if !e.call.View.ProbesReads || e.call.Overlay.getContent(node) != nil {
		return
	}
	query, isProbed := e.call.View.QueryWrongRead(e.call.View.FileSystem.OpenFile(node), offset, length)
	if !isProbed {
		return
	}
	cases, failed := e.ListCases(query.Key, query.Function)
	if failed != never { // The client has panicked.
		e.abandonWhere(failed)
	}
	if index := slices.IndexFunc(cases, func(current task.Case) bool { return current.Value == "true" }); index >= 0 {
		e.abandonWhere(cases[index].Condition)
	}
}

func (c checker) GetPattern(label string, length int) starlark.Bytes {
	return c.call.Host.GetPattern(label, length)
}

func (c checker) HoldsData(path string, offset int64, expected string) (value, error) {
	c.beginRead(path)
	if c.restart != nil || c.isWrittenByRestart(path) {
		return c.compareWrittenData(path, offset, expected), nil
	}
	return c.evaluatePredicate(c.call.View.QueryMatch(path, offset, c.call.Host.GetBlob(expected))), nil
}

func (c checker) ExpectData(path string, offset int64, expected string) {
	c.beginRead(path)
	if c.call.IsSequential {
		holds, _ := c.HoldsData(path, offset, expected) // It returns no error.
		c.failWhere(c.getTruth(holds).Not(), path+": expected other data")
		return
	}
	if c.isWrittenByRestart(path) {
		c.expectWrittenData(path, offset, expected)
		return
	}
	c.spawnTask(c.call.Host.GetExpectationKey(c.getSource(), path, offset, expected), always)
}

func (c checker) HasReached(label string) value {
	c.admitLabel(label)
	if !c.call.Host.IsMarked(label) {
		c.result.UnmarkedQueries = append(c.result.UnmarkedQueries, LabelQuery{c.And(c.path.conditions...), label, c.position})
		return starlark.False
	}
	c.result.HasMarkedQuery = true
	return c.evaluatePredicate(c.call.Host.QueryMark(label, c.getSource()))
}

func (c checker) SpawnForEachItem(items starlark.Iterable, function *starlark.Function) error {
	if _, err := c.call.Host.GetCallbackKey(function, nil, c.getSource()); err != nil {
		return err
	}
	for item := range starlark.Elements(items) {
		key, err := c.call.Host.GetCallbackKey(function, item, c.getSource())
		if err != nil {
			return err
		}
		c.spawnTask(key, always)
	}
	return nil
}

func (c checker) SpawnForEachName(path string, function *starlark.Function) error {
	c.beginRead(path)
	keyPrefix, err := c.call.Host.GetCallbackKey(function, nil, c.getSource())
	if err != nil {
		return err
	}
	if c.isInlineCallback(function) {
		c.callForEachNameInOrder(path, function)
		return nil
	}
	c.forkOnKind("for_each_name", path, disk.Directory, func(node fsview.Node) value {
		for _, name := range c.listNames(node) {
			c.spawnTask(keyPrefix+string(name.value.(starlark.String)), name.condition)
		}
		return starlark.None
	})
	return nil
}
