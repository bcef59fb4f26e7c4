package lazy

import (
	"fmt"
	"maps"
	"slices"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// fileHandle is the result of io.open and io.create. Stock operations see in it what they see in the stock one.
type fileHandle struct {
	file     fsview.Node
	path     string
	isClosed condition
}

func (h *fileHandle) String() string        { return fmt.Sprintf("<handle %q>", h.path) }
func (h *fileHandle) Type() string          { return "handle" }
func (h *fileHandle) Freeze()               {}
func (h *fileHandle) Truth() starlark.Bool  { return true }
func (h *fileHandle) Hash() (uint32, error) { return starlark.String(h.path).Hash() }

// offsetLimit bounds the offset of a write and the size of a truncate.
const offsetLimit = 8 << 30

// requireHandle raises the error of a closed handle. It abandons the states in which argument is none, or its file has been removed
// and needsFile is set.
func (e *evaluator) requireHandle(argument value, needsFile bool) *fileHandle {
	handle, isHandle := argument.(*fileHandle)
	if !isHandle {
		e.abandonFlow()
	}
	e.forkOnCondition(handle.isClosed, func() value { return e.raiseError(fmt.Errorf("%s: %w", handle.path, syscall.EBADF)) }, returnNone)
	if needsFile {
		e.abandonCall(e.testRemoved(handle.file), "restart uses the handle of a removed file")
	}
	return handle
}

// requireOffset returns an integer argument. It raises the error of a negative one, and abandons the states beyond offsetLimit.
func (e *evaluator) requireOffset(argument value) number {
	offset, isInteger := asNumber(argument)
	e.abandonCall(newCondition(!isInteger), offsetLimitReason)
	e.forkOnCondition(offset.testAtLeast(0), returnNone, func() value {
		return e.raiseError(fmt.Errorf("the offset or size is negative: %w", syscall.EINVAL))
	})
	e.abandonCall(offset.testAtLeast(offsetLimit+1), offsetLimitReason)
	return offset.clampRange(0, offsetLimit)
}

const offsetLimitReason = "restart has an offset or a size that is no integer of at most 8 GiB"

func (e *evaluator) callFsync(arguments []value) value {
	handle := e.requireHandle(arguments[0], true)
	e.logChange(changelog.Change{Kind: changelog.Sync, Object: handle.file})
	return e.finishCall(handle.path, false)
}

func (e *evaluator) callSyncfs([]value) value {
	e.logChange(changelog.Change{Kind: changelog.Sync})
	return starlark.None
}

func (e *evaluator) callClose(arguments []value) value {
	handle := e.requireHandle(arguments[0], false)
	handle.isClosed = e.Or(handle.isClosed, e.getSelector())
	return starlark.None
}

func (e *evaluator) callRead(arguments []value) value {
	handle := e.requireHandle(arguments[0], true)
	offset, isOffset := asInteger(arguments[1])
	length, isLength := asInteger(arguments[2])
	e.abandonWhere(newCondition(!isOffset || !isLength))
	if offset < 0 || length < 0 {
		return e.raiseError(disk.WrapError("read", handle.path, syscall.EINVAL))
	}
	return e.forkOnVersion(handle.file, func(version fsview.Node) value {
		return e.simplifyText(e.readText(version, min(offset, fsview.MaximumOffset), min(length, fsview.MaximumOffset)))
	})
}

func (e *evaluator) callWrite(arguments []value) value {
	handle := e.requireHandle(arguments[0], true)
	e.writeAtEachOffset(handle, arguments[1], arguments[2])
	return e.finishCall(handle.path, true)
}

func (e *evaluator) writeAtEachOffset(handle *fileHandle, offsets, written value) value {
	return e.forkOnArgument(offsets, func(offset value) value { return e.writeFile(handle, e.requireOffset(offset).minimum, written) })
}

func (e *evaluator) writeFile(handle *fileHandle, offset int64, written value) value {
	versions := e.call.Overlay.listVersions(handle.file)
	writeData := func(argument value) value {
		data, isText := asText(argument)
		if !isText {
			return e.abandonFlow()
		}
		return e.forkOnCondition(data.length.testAtLeast(1), func() value {
			narrowed := e.narrowText(data)
			encoded, _ := narrowed.findEncodedRange()
			changed := edit{start: newConstant(offset), end: narrowed.length.addConstant(offset), isEncoded: encoded != nil}
			e.changeContent(handle.file, versions, changed, func(content *text, isWritten condition) *text {
				return e.writeText(content, isWritten, offset, narrowed)
			})
			return starlark.None
		}, returnNone)
	}
	return e.forkOnValue(written, func(data value) value {
		if _, isDigest := data.(*digest); isDigest {
			return e.forkOnStock(data, writeData)
		}
		return writeData(data)
	})
}

func (e *evaluator) callTruncate(arguments []value) value {
	handle, size := e.requireHandle(arguments[0], true), e.mergeOffsets(arguments[1])
	e.logPosition(arguments[1])
	versions, changed := e.call.Overlay.listVersions(handle.file), edit{start: size, end: size, isTruncate: true}
	e.changeContent(handle.file, versions, changed, func(content *text, isTruncated condition) *text {
		return e.truncateText(content, isTruncated, size)
	})
	return e.finishCall(handle.path, true)
}

// mergeOffsets is requireOffset for a choice, such as that of the positions at which a scan can stop.
//
// A scan passes a position if it has not stopped at an earlier one. Given the positions before it, that reduces to
// the validity of one record, whereas the union of the later cases would have the whole scan in each condition.
func (e *evaluator) mergeOffsets(argument value) number {
	cases := listCases(argument)
	if slices.ContainsFunc(cases, func(current guarded) bool {
		offset, isInteger := asNumber(current.value)
		return !isInteger || offset.minimum < 0 || offset.maximum > offsetLimit
	}) {
		cases = listCases(e.forkOnValue(argument, func(selected value) value { return e.requireOffset(selected).toValue() }))
	}
	if offset, _ := asNumber(cases[0].value); len(cases) == 1 {
		return offset
	}
	if offset := e.encodeExits(cases); offset != nil {
		return *offset
	}
	stops := map[int64][]condition{}
	for _, current := range cases {
		offset, _ := asNumber(current.value)
		for _, bound := range offset.listValues() {
			stops[bound] = append(stops[bound], e.And(current.condition, offset.testAtLeast(bound+1).Not()))
		}
	}
	values, conditions, passed := slices.Sorted(maps.Keys(stops)), []condition{always}, []condition(nil)
	for index, bound := range values[:len(values)-1] {
		e.chargeWork(forkWork)
		passed = append(passed, e.ReduceCondition(passed, e.Or(stops[bound]...).Not()))
		conditions = append(conditions, e.Intersect(conditions[index], passed[index]))
	}
	return newNumber(values, func(index int) condition { return conditions[index] })
}

// isWrittenByRestart reports whether path has, in some state, a content from the overlay. That is compared directly:
// a query would explore the conditions of each of its sectors again.
func (e *evaluator) isWrittenByRestart(path string) bool {
	if e.call.Overlay == nil || len(e.call.Overlay.contents) == 0 {
		return false
	}
	return slices.ContainsFunc(e.listQueryCases(e.call.View.QueryNode(path)), func(current task.Case) bool {
		return e.call.Overlay.getContent(fsview.DecodeNode(current.Value)) != nil
	})
}

func (e *evaluator) compareWrittenData(path string, offset int64, expected string) value {
	e.abandonWhere(newCondition(offset < 0 || offset >= magnitudeLimit))
	return e.compareLazyData(false, []value{starlark.String(path), starlark.MakeInt64(offset), newLiteral(expected, true)})
}

// expectWrittenData is io.expect, which does not end the flow.
func (e *evaluator) expectWrittenData(path string, offset int64, expected string) {
	holds := e.applyFacts(e.getTruth(e.compareWrittenData(path, offset, expected)))
	if holds != always && e.selectSample == nil {
		message := fmt.Sprintf("%s: expected %s at offset %d", path, fsview.DescribeData(expected), offset)
		e.result.Failures = append(e.result.Failures, Failure{
			Path: append(e.getWidePath(), holds.Not()), Position: e.position, File: path, Message: message, continuesFlow: true,
		})
	}
}
