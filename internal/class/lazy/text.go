package lazy

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"go.starlark.net/starlark"
)

// cell is a range of bytes that a crash does not tear. Its variants are distinct and of one length.
type cell struct {
	variants   []string
	conditions []condition
	// failed is the condition that reading the cell returns an error.
	failed      condition
	projections map[[2]int64]*cell
	// prefixUnions[i] is the union of conditions[:i], as far as that has been needed.
	prefixUnions []condition
	// isInString is 1 if no variant has a byte that may end a verbatim JSON string or a line, -1 if one has, and 0 if that is unknown.
	isInString int8
}

var alwaysList = []condition{always}

func (c *cell) getLength() int64 { return int64(len(c.variants[0])) }

// projectCell returns the cell of the bytes of c from start to end.
func (e *evaluator) projectCell(c *cell, start, end int64) *cell {
	if end-start == c.getLength() {
		return c
	}
	if len(c.variants) == 1 {
		return &cell{variants: []string{c.variants[0][start:end]}, conditions: alwaysList}
	}
	if known := c.projections[[2]int64{start, end}]; known != nil {
		return known
	}
	projected := e.groupVariants(c, start, end, "")
	if c.projections == nil {
		c.projections = map[[2]int64]*cell{}
	}
	c.projections[[2]int64{start, end}] = projected
	return projected
}

// projectLine is projectCell for a caller to whom the bytes after the first terminator, unless that is empty, do not matter.
func (e *evaluator) projectLine(c *cell, start, end int64, terminator string) *cell {
	if terminator == "" || len(c.variants) <= 2 {
		return e.projectCell(c, start, end)
	}
	return e.groupVariants(c, start, end, terminator)
}

// groupVariants is projectLine without a cache.
func (e *evaluator) groupVariants(c *cell, start, end int64, terminator string) *cell {
	e.chargeWork(conditionWork * len(c.variants))
	projected, indexes := new(cell), map[string]int{}
	var groups [][]int
	for variant, content := range c.variants {
		key := content[start:end]
		if length := strings.Index(key, terminator); terminator != "" && length >= 0 {
			key = key[:length+1]
		}
		index, isKnown := indexes[key]
		if !isKnown {
			index, indexes[key] = len(groups), len(groups)
			projected.variants, groups = append(projected.variants, content[start:end]), append(groups, nil)
		}
		groups[index] = append(groups[index], variant)
	}
	projected.conditions = e.uniteVariants(c, groups)
	return projected
}

// uniteVariants returns the condition of each group of a partition of the variants of c. The variants are in
// the order of their writes, so the condition of a range of them is small: "the last write is one of these".
func (e *evaluator) uniteVariants(c *cell, groups [][]int) []condition {
	getPrefixUnion := func(count int) condition {
		if count == len(c.conditions) {
			return always
		}
		if c.prefixUnions == nil {
			c.prefixUnions = []condition{never}
		}
		for known := len(c.prefixUnions) - 1; known < count; known++ {
			c.prefixUnions = append(c.prefixUnions, e.Unite(c.prefixUnions[known], c.conditions[known]))
		}
		return c.prefixUnions[count]
	}
	ranges := make([][]condition, len(groups))
	for index, variants := range groups {
		for len(variants) > 0 {
			first, count := variants[0], 1
			for count < len(variants) && variants[count] == first+count {
				count++
			}
			isInRange := c.conditions[first]
			if count > 1 {
				isInRange = e.And(getPrefixUnion(first+count), getPrefixUnion(first).Not())
			}
			ranges[index], variants = append(ranges[index], isInRange), variants[count:]
		}
	}
	return e.uniteGroups(ranges)
}

// source is a sequence of cells of one length, such as a file or a literal, or else a selection.
type source struct {
	cellLength int64
	getCell    func(index int64) *cell
	selection  *selection
	// literal is the content of a source that newLiteral has made.
	literal string
	// encoded is nil, or what the cells are the bytes of.
	encoded *encodedData
	// hasDependentCells marks the bytes of an encodedData, torn or not. Few combinations of their variants are possible.
	hasDependentCells bool
}

// locateByte returns the cell that holds the byte at offset, and its offset there.
func (s *source) locateByte(offset int64) (*cell, int64) {
	if s.selection != nil {
		located := s.selection.locatePiece(offset)
		return located.cell, offset - located.position
	}
	return s.getCell(offset / s.cellLength), offset % s.cellLength
}

// span is the bytes of a text from start to end. They lie at offset in source.
type span struct {
	source             *source
	offset, start, end int64
}

// text is bytes or a string: the first length bytes of spans, which cover length.maximum.
type text struct {
	opaque
	isBytes bool
	spans   []span
	length  number
	// terminator, if not empty, is one byte that the text ends before.
	terminator string
	// overlongLength is 0, or for a part of a field of a split, the length from which it has passed a possible separator.
	overlongLength int64
}

func newString(content string, isBytes bool) value {
	if isBytes {
		return starlark.Bytes(content)
	}
	return starlark.String(content)
}

// asString returns v if it is stock bytes or a stock string.
func asString(v value) (content string, isBytes, isValid bool) {
	switch v := v.(type) {
	case starlark.Bytes:
		return string(v), true, true
	case starlark.String:
		return string(v), false, true
	}
	return "", false, false
}

func newLiteral(content string, isBytes bool) *text {
	length, only := int64(len(content)), &cell{variants: []string{content}, conditions: alwaysList}
	literal := &source{cellLength: length, getCell: func(int64) *cell { return only }, literal: content}
	return &text{isBytes: isBytes, spans: []span{{source: literal, end: length}}, length: newConstant(length)}
}

func asText(v value) (*text, bool) {
	if content, isBytes, isValid := asString(v); isValid {
		return newLiteral(content, isBytes), true
	}
	t, isText := v.(*text)
	return t, isText
}

func (t *text) findSpan(position int64) int {
	return sort.Search(len(t.spans), func(index int) bool { return t.spans[index].end > position })
}

// locateByte returns the cell that holds the byte at position, its offset there, and how many bytes from it on the cell supplies.
func (t *text) locateByte(position int64) (c *cell, offset, length int64) {
	start, length := t.locateInSource(position)
	c, offset = start.source.locateByte(start.offset)
	return c, offset, min(c.getLength()-offset, length)
}

// piece is a cell at a position in a text.
type piece struct {
	*cell
	position int64
}

// iteratePieces yields the bytes of t from start to end, whatever its length.
func (e *evaluator) iteratePieces(t *text, start, end int64) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for position := start; position < end; {
			e.chargeWork(4)
			c, offset, length := t.locateByte(position)
			length = min(length, end-position)
			if !yield(piece{e.projectCell(c, offset, offset+length), position}) {
				return
			}
			position += length
		}
	}
}

// listPieces returns the pieces of t, cut at each of its lengths.
func (e *evaluator) listPieces(t *text) (pieces []piece) {
	var start int64
	for _, end := range t.length.listValues() {
		pieces, start = slices.AppendSeq(pieces, e.iteratePieces(t, start, end)), end
	}
	return pieces
}

// getSubtext returns length bytes of t from start. The caller ensures that t has them.
func (t *text) getSubtext(start int64, length number) *text {
	length = length.clampRange(0, max(0, t.length.maximum-start))
	result := &text{isBytes: t.isBytes, length: length, terminator: t.terminator}
	if t.overlongLength > 0 {
		result.overlongLength = max(1, t.overlongLength-start)
	}
	if length.maximum == 0 {
		return result
	}
	spans := t.spans[t.findSpan(start):]
	spans = spans[:sort.Search(len(spans), func(index int) bool { return spans[index].start >= start+length.maximum })]
	result.spans = make([]span, len(spans))
	for index, current := range spans {
		first := max(start, current.start)
		end := min(current.end-start, length.maximum)
		result.spans[index] = span{current.source, current.offset + first - current.start, first - start, end}
	}
	return result
}

// getSuffix returns t[start:] for a start that is not negative.
func (t *text) getSuffix(start int64) *text { return t.getSubtext(start, t.length.addConstant(-start)) }

// narrowText returns t with the bounds that its length has in the flow.
func (e *evaluator) narrowText(t *text) *text {
	if d, _ := t.findEncodedRange(); d != nil {
		return t
	}
	return t.getSubtext(0, e.narrowNumber(t.length))
}

// simplifyText returns a stock value if t has one content, and otherwise t.
func (e *evaluator) simplifyText(t *text) value {
	if d, _ := t.findEncodedRange(); d != nil || !t.length.isConstant() {
		return t
	}
	var parts []string
	for current := range e.iteratePieces(t, 0, t.length.maximum) {
		if len(current.variants) > 1 {
			return t
		}
		parts = append(parts, current.variants[0])
	}
	e.chargeWork(int(t.length.maximum / bytesPerWork))
	return newString(e.joinParts(parts), t.isBytes)
}

// joinedLengthLimit bounds the total length of the Program.joinedTexts that have fewer than longJoinPartCount parts, and that
// of the others. So whole files do not displace their records.
const joinedLengthLimit, longJoinPartCount = 64 << 20, 1024

// joinKey selects a join of parts that are likely to be equal. The outer ones are often copies.
type joinKey struct {
	middle *byte
	length int
}

type joinedText struct {
	parts   []string
	content string
}

// joinParts concatenates parts. Each case of a restart reads the same synced records again, and shares their copies.
func (p *Program) joinParts(parts []string) string {
	if len(parts) < 2 {
		return strings.Join(parts, "")
	}
	key := joinKey{unsafe.StringData(parts[len(parts)/2]), len(parts)}
	joined := p.joinedTexts[key]
	if !slices.Equal(joined.parts, parts) {
		joined = joinedText{parts, strings.Join(parts, "")}
		total := &p.joinedLengths[min(1, len(parts)/longJoinPartCount)]
		if *total += len(joined.content); *total <= joinedLengthLimit {
			p.joinedTexts[key] = joined
		}
	}
	return joined.content
}

// hasFewContents reports whether t is cheaper to enumerate than to use lazily.
func (e *evaluator) hasFewContents(t *text) bool {
	count := t.length.countValues()
	for current := range e.iteratePieces(t, 0, t.length.maximum) {
		count *= len(current.variants)
		if count > e.eagerLimit {
			break
		}
	}
	return count <= e.eagerLimit
}

// sliceText returns t[start:end]. An end that is not constant is not negative.
func (e *evaluator) sliceText(t *text, start int64, end number) value {
	if start < 0 && t.mayBeOverlong() && end.minimum >= t.length.maximum {
		return e.getLazySuffix(t, t.length.addConstant(start).clampRange(0, magnitudeLimit))
	}
	if start < 0 {
		return e.forkOnNumber(t.length, func(length int64) value {
			return e.sliceText(t.getSubtext(0, newConstant(length)), max(0, length+start), end)
		})
	}
	if end.minimum < 0 {
		end = t.length.addConstant(end.minimum)
	} else {
		end = e.getMinimum(t.length, end)
	}
	return e.simplifyText(t.getSubtext(start, end.addConstant(-start)))
}

func (e *evaluator) getTextElement(t *text, position int64) value {
	e.failWhere(t.length.testAtLeast(max(position+1, -position)).Not(), fmt.Sprintf("index %d out of range", position))
	if position >= 0 {
		return e.simplifyText(t.getSubtext(position, newConstant(1)))
	}
	return e.forkOnNumber(t.length, func(length int64) value {
		return e.simplifyText(t.getSubtext(max(0, length+position), newConstant(1)))
	})
}

// testSubstringAt returns the condition that t has substring at position.
func (e *evaluator) testSubstringAt(t *text, position int64, substring *text) condition {
	end := position + substring.length.maximum
	if position < 0 || end > t.length.maximum {
		return never
	}
	isEqual := e.testEqualRanges(t, position, substring, 0, end-position)
	if isEqual == never {
		return never
	}
	return e.And(t.length.testAtLeast(end), isEqual)
}

// testEqualTexts returns the condition that a == b. It does not fork.
func (e *evaluator) testEqualTexts(a, b *text) condition {
	shortest, longest := max(a.length.minimum, b.length.minimum), min(a.length.maximum, b.length.maximum)
	if a.isBytes != b.isBytes || shortest > longest {
		return never
	}
	conjuncts := []condition{e.testEqualRanges(a, 0, b, 0, shortest)}
	if conjuncts[0] == never {
		return never
	}
	conjuncts = append(conjuncts, a.length.testAtLeast(shortest), b.length.testAtLeast(shortest))
	lengths := uniteValues(a.length.clampRange(shortest, longest).listValues(), b.length.clampRange(shortest, longest).listValues())
	for index, start := range lengths[:len(lengths)-1] {
		isEqual := e.testEqualRanges(a, start, b, start, lengths[index+1]-start)
		if isEqual == never {
			longest = start
			break
		}
		hasA, hasB := a.length.testAtLeast(lengths[index+1]), b.length.testAtLeast(lengths[index+1])
		conjuncts = append(conjuncts, e.Or(hasA, hasB.Not()), e.Or(hasA.Not(), hasB), e.Or(hasA.Not(), isEqual))
	}
	return e.And(append(conjuncts, a.length.testAtLeast(longest+1).Not(), b.length.testAtLeast(longest+1).Not())...)
}

func (e *evaluator) testPrefix(t, prefix *text) condition {
	return e.testEqualTexts(t.getSubtext(0, e.getMinimum(t.length, prefix.length)), prefix)
}
