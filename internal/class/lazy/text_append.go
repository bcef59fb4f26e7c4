package lazy

import (
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/fsview"
)

// callAppend is callWrite for stock data and an offset that is not. It returns nil for other arguments.
func (e *evaluator) callAppend(arguments []value) value {
	handle, isHandle := arguments[0].(*fileHandle)
	if !isHandle || isStock(arguments[1]) || !isStock(arguments[2]) {
		return nil
	}
	if e.appendSegment(e.requireHandle(handle, true).file, arguments[1], arguments[2]) {
		return e.finishCall(handle.path, true)
	}
	e.logPosition(arguments[1])
	e.forkOnValue(arguments[1], func(offset value) value {
		if result := e.appendData(handle, offset, arguments[2]); result != nil {
			return result
		}
		return e.writeAtEachOffset(handle, offset, arguments[2])
	})
	return e.finishCall(handle.path, true)
}

// appendSegment reports whether written is a stock string, and offset the end of a file that holds only strings of restart.
// If so, it makes the file an encodedData with one more segment.
func (e *evaluator) appendSegment(file fsview.Node, offset, written value) bool {
	overlay, isMerged := e.call.Overlay, never
	data, _ := written.(starlark.String)
	var others []fileVersion
	var contents []guarded
	for _, version := range overlay.listVersions(file) {
		switch content := overlay.getContent(version.node); {
		case e.simplifyCondition(version.condition) == never:
			others = append(others, version)
		case content == nil || data == "":
			return false
		default:
			contents, isMerged = append(contents, guarded{version.condition, e.simplifyText(content)}), e.Or(isMerged, version.condition)
		}
	}
	if len(contents) == 1 {
		contents[0].condition = always
	}
	segments, isEncodable := e.listSegments(&choice{cases: contents}, true)
	d := &encodedData{segments: append(segments, segment{e.getSelector(), string(data)})}
	extended, isText := e.newEncodedText(d).(*text)
	if !isEncodable || !isText {
		return false
	}
	size := d.starts[len(d.segments)-1]
	if !e.isExcludedInFull(e.testEqualValues(offset, size.toValue(), 0).Not()) {
		return false
	}
	if extended.isBytes = true; e.restart.log != nil {
		e.logEdit(file, edit{start: size, end: size.addConstant(int64(len(data))), isEncoded: true}, size, extended)
	}
	overlay.versions[file.Handle] = append(others, overlay.newVersion(isMerged, always, extended))
	return true
}

// appendData is writeFile for stock data, and an offset that is the size of the file, whatever that is. A fork on the offset would
// give each byte the conditions of all sizes. It returns nil for other arguments.
func (e *evaluator) appendData(handle *fileHandle, size, written value) value {
	offset, isNumber := size.(*number)
	data, _, _ := asString(written)
	if !isNumber || data == "" || offset.maximum > fsview.MaximumReadLength {
		return nil
	}
	versions := e.call.Overlay.listVersions(handle.file)
	if slices.ContainsFunc(versions, func(version fileVersion) bool {
		return e.getFileSize(version.node) != *offset && e.simplifyCondition(version.condition) != never
	}) {
		return nil
	}
	changed := edit{start: *offset, end: offset.addConstant(int64(len(data)))}
	e.changeContent(handle.file, versions, changed, func(content *text, isWritten condition) *text {
		extended := e.appendAtEachLength(content, newLiteral(data, true))
		extended.length = e.selectNumber(isWritten, extended.length, content.length)
		return extended.getSubtext(0, extended.length)
	})
	return starlark.None
}

// appendAtEachLength returns the bytes left+right. right has a constant length.
func (e *evaluator) appendAtEachLength(left, right *text) *text {
	keepWhere := func(isPresent condition, t *text, start, end int64) *text {
		part := cutRange(t, start, end)
		part.length = newNumber(uniteValues([]int64{0, end - start}), func(int) condition { return isPresent })
		return part
	}
	result, start, rightLength := cutRange(left, 0, left.length.minimum), left.length.minimum, right.length.maximum
	// tail holds the bytes from start on where left is no longer than start.
	tail := right
	for _, end := range left.length.listValues()[1:] {
		isLonger, sharedLength := left.length.testAtLeast(end), min(end-start, rightLength)
		result.addSpans(e.spliceTexts(keepWhere(isLonger, left, start, start+sharedLength), cutRange(tail, 0, sharedLength)), start)
		result.addSpans(cutRange(left, start+sharedLength, end), start+sharedLength)
		tail, start = e.spliceTexts(keepWhere(isLonger.Not(), tail, sharedLength, rightLength), right), end
	}
	result.addSpans(tail, start)
	result.length = left.length.addConstant(rightLength)
	return result
}
