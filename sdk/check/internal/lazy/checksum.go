package lazy

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/script"
)

// subject is the argument of a checksum method: a text, or a thunk with lengthLimit or mayEqual.
type subject struct {
	algorithm checksum.Algorithm
	data      value

	// The other fields are those of a text, and are set by its first comparison.
	pieces      []piece
	mixtures    *checksum.Mixtures
	versionSums []checksum.Sum
	versions    map[string]*sumIndex
}

// claim is a comparison that was decided by the assumption, from the preimageCount preimages known then.
type claim struct {
	*digest
	stored        value
	preimageCount int
}

func (c claim) getKey() string { return c.format.signature + c.stored.String() }

// computeChecksum implements the checksum methods of io.
func (e *evaluator) computeChecksum(algorithm checksum.Algorithm, data value) value {
	switch data := data.(type) {
	case *choice:
		return e.forkOnChoice(data, func(selected value) value { return e.computeChecksum(algorithm, selected) })
	case *thunk:
		if data.lengthLimit == 0 && data.mayEqual == nil {
			return e.computeChecksum(algorithm, data.compute())
		}
		return &digest{subject: &subject{algorithm: algorithm, data: data}, format: e.getPlainFormat(algorithm)}
	case *text:
		// The lengths that the flow excludes stay, because their versions may be the preimages of other flows.
		// A field of a split would keep all that follows it.
		narrowed := e.narrowText(data)
		if data.terminator != "" {
			data = narrowed
		}
		if len(data.spans) > 0 && !e.hasFewContents(narrowed) {
			return &digest{subject: e.internSubject(algorithm, data), format: e.getPlainFormat(algorithm)}
		}
	}
	return e.applyStock([]value{data}, func(operands []value) (value, error) {
		var content script.Data
		if err := content.Unpack(operands[0]); err != nil {
			return nil, fmt.Errorf("%v: %w", algorithm, err)
		}
		e.chargeWork(len(content) / bytesPerWork)
		sum := algorithm.ComputeSum(string(content))
		// An enumeration may have too many results to keep. A comparison with one of them lacks its preimage, and is exact.
		if e.enumerationLimit == 0 || e.registeredBytes < registeredByteLimit {
			e.registeredBytes += len(content)
			e.registries[algorithm].AddPreimages(sum, checksum.Content{string(content)})
		}
		return script.ConvertSum(algorithm, sum), nil
	})
}

// registeredByteLimit bounds the preimages that enumerations add to the registries.
const registeredByteLimit = 256 << 20

func (e *evaluator) internSubject(algorithm checksum.Algorithm, data *text) *subject {
	key := subjectKey{algorithm, data.spans[0], data.length}
	if known := e.subjects[key]; known == nil || !slices.Equal(known.data.(*text).spans, data.spans) {
		e.subjects[key] = &subject{algorithm: algorithm, data: data}
	}
	return e.subjects[key]
}

type subjectKey struct {
	algorithm checksum.Algorithm
	firstSpan span
	length    number
}

// indexSubject completes the subject of a text.
func (e *evaluator) indexSubject(s *subject, t *text) {
	if s.mixtures != nil {
		return
	}
	pieces := e.listPieces(t)
	var history []checksum.Change
	addChanges := func(isSelected condition, piece, selected int) {
		for index, time := range e.ListKillTimes(isSelected) {
			if index%2 == 0 {
				history = append(history, checksum.Change{Time: time, Piece: piece, Value: selected})
			}
		}
	}
	variants := make([][]string, len(pieces))
	for index, current := range pieces {
		e.chargeWork(len(current.variants) * (forkWork + len(current.variants[0])/bytesPerWork))
		variants[index] = current.variants
		for variant, isSelected := range current.conditions {
			addChanges(isSelected, index, variant)
		}
	}
	var pieceCounts []int
	pieceCount := 0
	for _, length := range t.length.listValues() {
		for pieceCount < len(pieces) && pieces[pieceCount].position < length {
			pieceCount++
		}
		pieceCounts = append(pieceCounts, pieceCount)
		addChanges(e.testEqualNumber(t.length, length), checksum.Length, pieceCount)
	}
	s.pieces, s.mixtures = pieces, checksum.NewMixtures(s.algorithm, variants, pieceCounts, history)
	s.versionSums, s.versions = s.mixtures.ListVersionSums(), map[string]*sumIndex{}
}

// testEqualDigest returns the condition that d equals other, which is neither a choice nor a thunk.
func (e *evaluator) testEqualDigest(d *digest, other value) condition {
	if !d.format.isInjective {
		return e.testEqualStock(d, other)
	}
	switch other := other.(type) {
	case starlark.Int, starlark.String, starlark.Bytes:
		return e.testStoredValue(claim{digest: d, stored: other})
	case *digest:
		return e.testEqualDigests(d, other)
	case *text:
		// Only a text that is as short as a digest needs to be enumerated.
		longest := slices.MaxFunc(d.format.samples, func(a, b value) int { return starlark.Len(a) - starlark.Len(b) })
		return e.getTruth(e.forkOnCondition(other.length.testAtLeast(int64(starlark.Len(longest))+1), func() value {
			return starlark.False
		},
			func() value {
				return e.forkOnStock(other, func(stored value) value { return newBoolean(e.testEqualDigest(d, stored)) })
			}))
	case *number:
		return e.getTruth(e.forkOnStock(other, func(stored value) value { return newBoolean(e.testEqualDigest(d, stored)) }))
	}
	return e.testEqualStock(d, other)
}

// expandSubject returns d for each case of its data, which is a thunk.
func (e *evaluator) expandSubject(d *digest) value {
	algorithm := d.subject.algorithm
	return e.forkOnValue(e.enumerateCases(d.subject.data.(*thunk).compute), func(data value) value {
		if plain, isDigest := e.computeChecksum(algorithm, data).(*digest); isDigest {
			return &digest{subject: plain.subject, format: d.format}
		}
		enumerated := &digest{subject: &subject{algorithm: algorithm, data: data}, format: d.format}
		return e.forkOnStock(enumerated, func(stock value) value { return stock })
	})
}

func (e *evaluator) testEqualDigests(a, b *digest) condition {
	first, isFirstText := a.subject.data.(*text)
	second, isSecondText := b.subject.data.(*text)
	switch {
	case a.format.signature != b.format.signature:
		return e.testEqualStock(a, b)
	case a.subject == b.subject:
		return always
	case !isFirstText:
		return e.testEqualValues(e.expandSubject(a), b, 0)
	case !isSecondText:
		return e.testEqualValues(a, e.expandSubject(b), 0)
	}
	e.indexSubject(a.subject, first)
	e.indexSubject(b.subject, second)
	e.chargeWork(forkWork * (len(a.subject.pieces) + len(b.subject.pieces)))
	if a.subject.mixtures.MayCollide(b.subject.mixtures) {
		return e.testEqualStock(a, b)
	}
	e.addCoverage(a.subject.algorithm)
	converted := *second
	converted.isBytes = first.isBytes
	return e.testEqualTexts(first, &converted)
}

func (e *evaluator) addClaim(c claim) {
	if e.selectSample == nil {
		e.claims = append(e.claims, c)
		e.addCoverage(c.subject.algorithm)
	}
}

func (e *evaluator) addCoverage(algorithm checksum.Algorithm) {
	if coverage := algorithm.GetCoverage(e.getSource()); !slices.Contains(e.result.Coverage, coverage) {
		e.result.Coverage = append(e.result.Coverage, coverage)
	}
}

// listPreimages returns the known preimages of the stored value that are as long as the subject can be,
// and whether it has a known preimage of any length.
func (e *evaluator) listPreimages(c claim) (preimages []checksum.Content, isKnown bool) {
	registry := e.registries[c.subject.algorithm]
	sums := c.format.registered.findSums(c.format, registry.ListSums(), c.stored)
	for _, sum := range sums {
		preimages = append(preimages, registry.ListPreimages(sum)...)
	}
	return slices.DeleteFunc(preimages, func(preimage checksum.Content) bool {
		if delayed, isThunk := c.subject.data.(*thunk); isThunk {
			return delayed.lengthLimit > 0 && int64(preimage.GetLength()) >= delayed.lengthLimit
		}
		return !c.subject.mixtures.HasLength(preimage.GetLength())
	}), len(sums) > 0
}

// testStoredValue returns the condition that the digest of c equals its stored value.
func (e *evaluator) testStoredValue(c claim) condition {
	s := c.subject
	if delayed, isThunk := s.data.(*thunk); isThunk && delayed.lengthLimit == 0 {
		return e.testReencodedValue(c, delayed)
	}
	t, isText := s.data.(*text)
	if isText {
		e.indexSubject(s, t)
		if s.versions[c.format.signature] == nil {
			s.versions[c.format.signature] = new(sumIndex)
		}
		for _, sum := range s.versions[c.format.signature].findSums(c.format, s.versionSums, c.stored) {
			e.registries[s.algorithm].AddPreimages(sum, s.mixtures.FindVersions(sum)...)
		}
	}
	preimages, _ := e.listPreimages(c)
	c.preimageCount = len(preimages)
	switch {
	case !isText && len(preimages) == 1 && preimages[0].GetLength() == 0 && !e.exactKeys[c.getKey()]:
		e.addClaim(c)
		return e.getTruth(s.data).Not()
	case !isText && (len(preimages) > 0 || e.exactKeys[c.getKey()]):
		return e.testEqualValues(e.expandSubject(c.digest), c.stored, 0)
	case e.exactKeys[c.getKey()]:
		return e.testStoredValueExactly(c)
	}
	var products []checksum.Product
	for _, preimage := range preimages {
		e.chargeWork(forkWork * len(s.pieces))
		matches, isDecided := s.mixtures.MatchPreimage(preimage)
		if !isDecided {
			return e.testStoredValueExactly(c)
		}
		products = append(products, matches...)
	}
	e.addClaim(c)
	return e.testProducts(s, products)
}

// testStoredValueExactly is testStoredValue for a text, without the assumption.
func (e *evaluator) testStoredValueExactly(c claim) condition {
	if integer, isInteger := asInteger(c.stored); isInteger && c.format.signature == c.subject.algorithm.String() {
		e.chargeWork(forkWork * len(c.subject.pieces) * c.subject.data.(*text).length.countValues())
		if products, isDecided := c.subject.mixtures.MatchExactly(checksum.NewCRCSum(uint32(integer))); isDecided {
			return e.testProducts(c.subject, products)
		}
	}
	return e.testEqualStock(c.digest, c.stored)
}

func (e *evaluator) testProducts(s *subject, products []checksum.Product) condition {
	var matches []condition
	for _, product := range products {
		length := s.data.(*text).length
		expectedLength := length.maximum
		if product.PieceCount < len(s.pieces) {
			expectedLength = s.pieces[product.PieceCount].position
		}
		conjuncts := []condition{e.testEqualNumber(length, expectedLength)}
		for _, factor := range product.Factors {
			var alternatives []condition
			for _, assignment := range factor.Assignments {
				selections := make([]condition, len(assignment))
				for index, variant := range assignment {
					selections[index] = s.pieces[factor.Pieces[index]].conditions[variant]
				}
				alternatives = append(alternatives, e.And(selections...))
			}
			conjuncts = append(conjuncts, e.Unite(alternatives...))
		}
		matches = append(matches, e.And(conjuncts...))
	}
	return e.Or(matches...)
}

// confirmClaims reports whether the claims of the pass stand, now that all its preimages are known. If
// not, another pass is needed, which decides exactly where a stored value has no explanation.
func (e *evaluator) confirmClaims() bool {
	areConfirmed, isExplained := true, map[string]bool{}
	for _, c := range e.claims {
		preimages, isKnown := e.listPreimages(c)
		if key := c.getKey(); !isKnown && !isExplained[key] && !e.exactKeys[key] {
			isExplained[key] = c.format.isExplained(e.registries[c.subject.algorithm], c.stored)
			e.exactKeys[key], areConfirmed = !isExplained[key], areConfirmed && isExplained[key]
		}
		areConfirmed = areConfirmed && len(preimages) == c.preimageCount
	}
	return areConfirmed
}
