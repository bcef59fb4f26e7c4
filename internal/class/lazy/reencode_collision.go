package lazy

import (
	"slices"
	"strings"
	"unsafe"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/sdk/checksum"
)

// The parts of a result of join or json.encode have no fixed positions, but they have one in a given preimage. Their other
// variants at those positions give the mixtures in which structural collisions are searched for.

// encoding describes a thunk as the leaves of operand in order, with constant punctuation between them.
type encoding struct {
	operand value
	// separator is that of join, and is unused if isJSON.
	separator string
	isJSON    bool
}

// alignment is a prefix of a preimage, cut into pieces, and the rest of the preimage.
type alignment struct {
	pieces []preimageRange
	rest   string
}

// aligner locates the leaves of an encoding in a preimage. After a method has returned false, the alignment is void.
type aligner struct {
	*evaluator
	*encoding
	alignment
	// alternatives holds the contents that may replace a range of the preimage.
	alternatives map[preimageRange][]string
	// textVersions has the contents of the texts that were aligned by their lengths, and that no parser has cut out.
	textVersions [][]placedContent
	// isPrefix memoizes compareCandidate. The cases of a string that may end at any later quote share most of their sectors.
	isPrefix map[candidateKey]bool
	// ignoresContent is set while a part that the preimage lacks is aligned by its length alone.
	ignoresContent bool
	// toleratesMismatch means that the value never equals the preimage. Entries that are always present may then differ from it.
	toleratesMismatch bool
	// selectsVariants aligns all entries by their lengths. Of adjacent ones that exclude each other, the later are alternatives of the first.
	selectsVariants bool
	// hasEscapes means that the preimage is JSON with a backslash. If not, a string that needs one matches nothing, escaped or not.
	hasEscapes bool
}

// preimageRange is the first length bytes of the last restLength.
type preimageRange struct{ restLength, length int }

// placedContent is a candidate for the range of the preimage that starts restLength bytes before its end.
type placedContent struct {
	restLength int
	content    string
}

// candidateKey identifies a candidate for a range by its memory.
type candidateKey struct {
	preimageRange
	data *byte
}

// compareCandidate reports whether candidate starts the rest, and otherwise records it as an alternative.
func (a *aligner) compareCandidate(candidate string) bool {
	key := candidateKey{preimageRange{len(a.rest), len(candidate)}, unsafe.StringData(candidate)}
	isPrefix, isKnown := a.isPrefix[key]
	if isKnown {
		return isPrefix
	}
	isPrefix = strings.HasPrefix(a.rest, candidate)
	a.isPrefix[key] = isPrefix
	if !isPrefix && !slices.Contains(a.alternatives[key.preimageRange], candidate) {
		a.alternatives[key.preimageRange] = append(a.alternatives[key.preimageRange], candidate)
	}
	return isPrefix
}

// appendPiece consumes the longest of candidates that starts the rest, and reports whether there is one.
func (a *aligner) appendPiece(candidates ...string) bool {
	length := -1
	for _, candidate := range candidates {
		if a.compareCandidate(candidate) {
			length = max(length, len(candidate))
		}
	}
	if length < 0 && a.ignoresContent && len(candidates) > 0 && len(candidates[0]) <= len(a.rest) {
		length = len(candidates[0])
	}
	if length > 0 {
		a.pieces, a.rest = append(a.pieces, preimageRange{len(a.rest), length}), a.rest[length:]
	}
	return length >= 0
}

// addAlternatives records the leaves that alignPart visits as replacements for the start of rest.
func (a *aligner) addAlternatives(rest string, alignPart func() bool) {
	if saved := a.alignment; !a.ignoresContent {
		a.alignment, a.ignoresContent = alignment{rest: rest}, true
		alignPart()
		a.alignment, a.ignoresContent = saved, false
	}
}

func (a *aligner) encodeLeaf(stock value) string {
	if content, isString := stock.(starlark.String); isString && a.isJSON && !a.hasEscapes {
		return `"` + string(content) + `"`
	}
	if a.isJSON {
		stock, _ = a.callStock(encodeBuiltin, []value{stock}, 1) // encodeJSON has excluded errors.
	}
	content, _, _ := asString(stock)
	return content
}

// alignLongest keeps the longest of the alignments that alignCase makes for the indexes below caseCount.
func (a *aligner) alignLongest(caseCount int, alignCase func(index int) bool) bool {
	start := a.alignment
	var longest *alignment
	for index := range caseCount {
		a.alignment = alignment{rest: start.rest}
		if alignCase(index) && (longest == nil || len(a.rest) < len(longest.rest)) {
			longest = &alignment{a.pieces, a.rest}
		}
		// A text that may be short aligns too, but only up to its first difference.
		a.addAlternatives(start.rest, func() bool { return alignCase(index) })
	}
	if longest != nil {
		a.alignment = alignment{append(start.pieces, longest.pieces...), longest.rest}
	}
	return longest != nil
}

func (a *aligner) alignValue(v value) bool {
	a.chargeWork(4)
	var candidates []string
	switch v := v.(type) {
	case *text:
		return a.alignText(v)
	case *list:
		return a.alignEntries("[", "]", v.entries, func(index int) bool { return a.alignValue(v.entries[index].value) })
	case *table:
		return a.alignTable(v)
	case *number:
		for _, constant := range v.listValues() {
			candidates = append(candidates, a.encodeLeaf(starlark.MakeInt64(constant)))
		}
		return a.appendPiece(candidates...)
	case *choice:
		for _, current := range v.cases {
			if isStock(current.value) {
				candidates = append(candidates, a.encodeLeaf(current.value))
			}
		}
		return a.alignLongest(len(v.cases)+1, func(index int) bool {
			if index == len(v.cases) {
				return a.appendPiece(candidates...)
			}
			return !isStock(v.cases[index].value) && a.alignValue(v.cases[index].value)
		})
	}
	return isStock(v) && a.appendPiece(a.encodeLeaf(v))
}

func (a *aligner) alignText(t *text) bool {
	if a.isJSON && !a.appendPiece(`"`) {
		return false
	}
	// longest is the alignment at the last possible length of t so far.
	longest, isAligned := a.alignment, false
	var start int64
	firstVersion := len(a.textVersions)
lengths:
	for _, end := range t.length.listValues() {
		for current := range a.iteratePieces(t, start, end) {
			variants := current.variants
			if a.hasEscapes {
				variants = nil
				for _, variant := range current.variants {
					quoted := a.encodeLeaf(starlark.String(variant))
					variants = append(variants, quoted[1:len(quoted)-1])
				}
			}
			if a.ignoresContent && t.terminator == "" {
				a.extendVersions(firstVersion, variants)
			}
			if !a.appendPiece(variants...) {
				break lengths
			}
		}
		longest, isAligned, start = a.alignment, true, end
		if t.terminator != "" && strings.HasPrefix(a.rest, t.terminator) {
			break
		}
	}
	a.alignment = longest
	return isAligned && (!a.isJSON || a.appendPiece(`"`))
}

// extendVersions appends each of variants to one of the textVersions from the index first on.
func (a *aligner) extendVersions(first int, variants []string) {
	for index, variant := range variants {
		if first+index == len(a.textVersions) {
			a.textVersions = append(a.textVersions, nil)
		}
		a.textVersions[first+index] = append(a.textVersions[first+index], placedContent{len(a.rest), variant})
	}
}

// listIrregularVersions returns those textVersions whose contents have different indexes in the elements of pieces.
func (a *aligner) listIrregularVersions(pieces [][]string) (versions [][]collision.Change) {
	indexes := make(map[preimageRange]int, len(a.pieces))
	for index, current := range a.pieces {
		indexes[current] = index
	}
	for _, contents := range a.textVersions {
		var version []collision.Change
		variants := map[int]bool{0: true}
		for _, placed := range contents {
			if index, isPiece := indexes[preimageRange{placed.restLength, len(placed.content)}]; isPiece {
				variant := max(0, slices.Index(pieces[index], placed.content))
				version, variants[variant] = append(version, collision.Change{Piece: index, Value: variant}), true
			}
		}
		if len(variants) > 2 && !slices.ContainsFunc(versions, func(other []collision.Change) bool { return slices.Equal(other, version) }) {
			versions = append(versions, version)
		}
	}
	return versions
}

// alignEntries aligns the entries of a container, and skips each optional one that does not continue the preimage.
func (a *aligner) alignEntries(opening, closing string, entries []guarded, alignEntry func(index int) bool) bool {
	separator := ","
	if !a.isJSON {
		opening, separator, closing = "", a.separator, ""
	}
	if !a.appendPiece(opening) {
		return false
	}
	// entryRemainders holds the rest before each aligned entry and its separator.
	var entryRemainders []string
	alignRange := func(start, end, precedingCount int) bool {
		for index := start; index < end; index++ {
			if (index > start || precedingCount > 0) && !a.appendPiece(separator) || !alignEntry(index) {
				return false
			}
		}
		return true
	}
	// previous is the condition of the last aligned entry.
	previous := always
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].condition == entries[start].condition {
			end++
		}
		saved, alignedCount, isAligned := a.alignment, len(entryRemainders), entries[start].condition != never
		if a.selectsVariants && entries[start].condition != always {
			isAligned = isAligned && a.IsFeasible(append(a.getSolverPath(), previous, entries[start].condition))
		}
		for index := start; index < end && isAligned; index++ {
			entryRemainders = append(entryRemainders, a.rest)
			before := a.alignment
			isAligned = alignRange(index, index+1, len(entryRemainders)-1)
			if !a.ignoresContent && (a.selectsVariants || !isAligned && a.toleratesMismatch && a.applyFacts(entries[index].condition) == always) {
				a.alignment, a.ignoresContent = before, true
				isAligned = alignRange(index, index+1, len(entryRemainders)-1)
				a.ignoresContent = false
			}
		}
		if isAligned {
			previous = entries[start].condition
			continue
		}
		if entries[start].condition == always {
			return false
		}
		// The entries of another variant of a sector precede or follow those that they replace.
		a.alignment, entryRemainders = saved, entryRemainders[:alignedCount]
		a.addAlternatives(a.rest, func() bool { return alignRange(start, end, alignedCount) })
		if replaced := alignedCount - (end - start); replaced >= 0 {
			a.addAlternatives(entryRemainders[replaced], func() bool { return alignRange(start, end, replaced) })
		}
	}
	return a.appendPiece(closing)
}

func (a *aligner) alignTable(t *table) bool {
	order, keys := listIndexes(len(t.keys)), make([]guarded, len(t.keys))
	slices.SortStableFunc(order, func(first, second int32) int {
		firstKey, _, _ := asString(t.keys[first].value)
		secondKey, _, _ := asString(t.keys[second].value)
		return strings.Compare(firstKey, secondKey)
	})
	for index, original := range order {
		keys[index] = t.keys[original]
	}
	return a.alignEntries("{", "}", keys, func(index int) bool {
		return a.alignValue(keys[index].value) && a.appendPiece(":") && a.alignValue(t.values[order[index]])
	})
}

// listEncodedCollisions returns the contents of encoded that collide structurally with preimage. isPossible tells whether encoded
// may equal preimage. isComplete is false if the caller must enumerate.
func (e *evaluator) listEncodedCollisions(
	algorithm checksum.Algorithm, encoded *encoding, preimage string, isPossible bool,
) (contents []collision.Content, isComplete bool) {
	if algorithm == checksum.SHA256 || preimage == "" {
		return nil, true
	}
	a := &aligner{
		evaluator: e, encoding: encoded, alignment: alignment{rest: preimage},
		alternatives: map[preimageRange][]string{}, isPrefix: map[candidateKey]bool{}, toleratesMismatch: !isPossible,
		hasEscapes: encoded.isJSON && strings.Contains(preimage, `\`),
	}
	isAligned := a.alignValue(encoded.operand) && a.rest == ""
	if !isAligned && !isPossible { // Each variant of an entry may differ from the preimage.
		a.alignment, a.selectsVariants = alignment{rest: preimage}, true
		isAligned = a.alignValue(encoded.operand) && a.rest == ""
	}
	if !isAligned {
		return nil, !isPossible
	}
	e.chargeWork(forkWork*len(a.pieces) + len(preimage)/bytesPerWork)
	pieces := make([][]string, len(a.pieces))
	for index, current := range a.pieces {
		pieces[index] = append([]string{preimage[len(preimage)-current.restLength:][:current.length]}, a.alternatives[current]...)
	}
	return collision.ListCollidingContents(algorithm, pieces, a.listIrregularVersions(pieces), collision.Content{preimage})
}
