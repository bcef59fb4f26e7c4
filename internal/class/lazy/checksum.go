package lazy

import (
	"fmt"
	"slices"
	"unsafe"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// subject is the argument of a checksum method: a text, or a thunk with lengthLimit or mayEqual.
type subject struct {
	algorithm checksum.Algorithm
	data      value
	// mayCollide memoizes mayCollideAcrossLengths.
	mayCollide *bool

	// The other fields are those of a text, and are set by its first comparison.
	pieces   []piece
	mixtures *collision.Mixtures
}

// AddComputedSums adds the checksums of a trace whose files the calls read.
func (p *Program) AddComputedSums(checksums []trace.Checksum) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, registry := range p.registries {
		registry.AddComputedSums(checksums)
	}
}

// computeChecksum implements the checksum methods of io.
func (e *evaluator) computeChecksum(algorithm checksum.Algorithm, data value) value {
	switch data := data.(type) {
	case *choice:
		return e.forkOnChoice(data, func(selected value) value { return e.computeChecksum(algorithm, selected) })
	case *thunk:
		if t := data.encoded; t != nil && t.mayBeOverlong() {
			onRegular := func(t *text) value { return e.computeChecksum(algorithm, e.newTranscodedThunk(t)) }
			return e.forkOnOverlong(t, onRegular, func(t *text) value {
				decoded := &subject{algorithm: algorithm, data: e.newTranscodedThunk(t)}
				return &digest{subject: decoded, format: e.formats.GetPlainFormat(algorithm)}
			})
		}
		if data.lengthLimit == 0 && data.mayEqual == nil || data.encoded != nil {
			return e.computeChecksum(algorithm, data.compute())
		}
		return &digest{subject: &subject{algorithm: algorithm, data: data}, format: e.formats.GetPlainFormat(algorithm)}
	case *text:
		// The lengths that the flow excludes stay, because their versions may be the preimages of other flows.
		if data.mayBeOverlong() && !e.hasFewContents(data) || len(data.spans) > 0 && !e.hasFewContents(e.narrowText(data)) {
			return &digest{subject: e.internSubject(algorithm, data), format: e.formats.GetPlainFormat(algorithm)}
		}
	}
	return e.applyStock([]value{data}, func(operands []value) (value, error) {
		var content script.Data
		if err := content.Unpack(operands[0]); err != nil {
			return nil, fmt.Errorf("%v: %w", algorithm, err)
		}
		key := sumKey{algorithm, unsafe.StringData(string(content)), len(content)}
		sum, isKnown := e.sums[key]
		if !isKnown {
			e.chargeWork(len(content) / bytesPerWork)
			sum = algorithm.ComputeSum(string(content))
		}
		// An enumeration may have too many results to keep. A comparison with one of them lacks its preimage, and is exact.
		if !isKnown && (e.enumerationLimit == 0 || e.registeredBytes < registeredByteLimit) {
			e.registeredBytes += len(content)
			e.registries[algorithm].AddPreimages(sum, collision.Content{string(content)})
			if len(content) >= memoizedLength && e.registeredBytes < registeredByteLimit {
				e.sums[key] = sum
			}
		}
		return script.ConvertSum(algorithm, sum), nil
	})
}

// sumKey identifies data by its memory, and keeps that alive.
type sumKey struct {
	algorithm checksum.Algorithm
	data      *byte
	length    int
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
	var history []collision.Change
	addChanges := func(isSelected condition, piece, selected int) {
		for index, time := range e.ListKillTimes(isSelected) {
			if index%2 == 0 {
				history = append(history, collision.Change{Time: time, Piece: piece, Value: selected})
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
		addChanges(e.testEqualNumber(t.length, length), collision.Length, pieceCount)
	}
	s.pieces, s.mixtures = pieces, collision.NewMixtures(s.algorithm, variants, pieceCounts, history)
	s.mixtures.SetRegistry(e.registries[s.algorithm])
	if s.algorithm == checksum.SHA256 || len(pieceCounts) == 1 && len(t.spans) == 1 {
		return
	}
	if sectors := e.listSectors(t, pieces); len(sectors) < len(pieces) {
		s.mixtures.JoinPieces(sectors)
	}
}

// listSectors groups pieces, the result of listPieces for t, by the cell from which they are cut.
func (e *evaluator) listSectors(t *text, pieces []piece) (sectors []collision.Sector) {
	indexes := map[*cell]int{}
	for index := 0; index < len(pieces); {
		position := pieces[index].position
		stored, offset, length := t.locateByte(position)
		if _, isKnown := indexes[stored]; !isKnown || len(stored.variants) == 1 {
			indexes[stored] = len(sectors)
			sectors = append(sectors, collision.Sector{Variants: make([][]int, len(stored.variants))})
		}
		sector := &sectors[indexes[stored]]
		for ; index < len(pieces) && pieces[index].position < position+length; index++ {
			part := pieces[index]
			e.chargeWork(len(stored.variants))
			sector.Pieces = append(sector.Pieces, index)
			for variant, content := range stored.variants {
				cut := content[offset+part.position-position:][:part.getLength()]
				sector.Variants[variant] = append(sector.Variants[variant], slices.Index(part.variants, cut))
			}
		}
	}
	for index := range sectors {
		sector := &sectors[index]
		slices.SortFunc(sector.Variants, slices.Compare)
		sector.Variants = slices.CompactFunc(sector.Variants, slices.Equal)
		if len(sector.Pieces) == 1 {
			sector.Variants = nil
		}
	}
	return sectors
}

// testEqualDigest returns the condition that d equals other, which is neither a choice nor a thunk.
func (e *evaluator) testEqualDigest(d *digest, other value) condition {
	if !d.format.IsInjective {
		return e.testEqualStock(d, other)
	}
	switch other := other.(type) {
	case starlark.Int, starlark.String, starlark.Bytes:
		return e.testStoredValue(d, other)
	case *digest:
		return e.testEqualDigests(d, other)
	case *text:
		// Only a text that is as short as a digest needs to be enumerated.
		return e.getTruth(e.forkOnCondition(other.length.testAtLeast(int64(d.format.MaximumLength)+1), func() value {
			return starlark.False
		},
			func() value {
				short := other.getSubtext(0, other.length.clampRange(0, int64(d.format.MaximumLength)))
				return e.forkOnStock(short, func(stored value) value { return newBoolean(e.testEqualDigest(d, stored)) })
			}))
	case *number:
		return e.getTruth(e.forkOnStock(other, func(stored value) value { return newBoolean(e.testEqualDigest(d, stored)) }))
	}
	return e.testEqualStock(d, other)
}

// expandSubject returns d for each case of its data, which is a thunk.
func (e *evaluator) expandSubject(d *digest) value {
	return e.forkOnValue(e.enumerateCases(d.subject.data.(*thunk).compute), func(data value) value { return e.replaceSubject(d, data) })
}

// replaceSubject returns the result of the format of d for the checksum of data.
func (e *evaluator) replaceSubject(d *digest, data value) value {
	if plain, isDigest := e.computeChecksum(d.subject.algorithm, data).(*digest); isDigest {
		return &digest{subject: plain.subject, format: d.format}
	}
	enumerated := &digest{subject: &subject{algorithm: d.subject.algorithm, data: data}, format: d.format}
	return e.forkOnStock(enumerated, func(stock value) value { return stock })
}

func (e *evaluator) testEqualDigests(a, b *digest) condition {
	first, isFirstText := a.subject.data.(*text)
	second, isSecondText := b.subject.data.(*text)
	switch {
	case a.format.Signature != b.format.Signature:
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

func (e *evaluator) addCoverage(algorithm checksum.Algorithm) {
	e.addCoverageEntry(algorithm.GetCoverage(e.getSource()))
}

func (e *evaluator) addCoverageEntry(coverage task.Coverage) {
	if !slices.Contains(e.result.Coverage, coverage) {
		e.result.Coverage = append(e.result.Coverage, coverage)
	}
}

// listPreimages returns the known preimages of the checksums in decoded.
func (e *evaluator) listPreimages(decoded storedSum) (preimages []collision.Content) {
	registry := e.registries[decoded.algorithm]
	for _, sum := range decoded.listSums(registry.ListSums) {
		preimages = append(preimages, registry.ListPreimages(sum)...)
	}
	return preimages
}

// hasPreimage reports whether the stored value of c has a known preimage of any length.
func (e *evaluator) hasPreimage(c claim) bool {
	return slices.ContainsFunc(c.alternatives, func(decoded storedSum) bool { return len(e.listPreimages(decoded)) > 0 })
}

// listFittingPreimages returns the known preimages of c.decoded that the subject may equal or collide with.
func (e *evaluator) listFittingPreimages(c claim) []collision.Content {
	return slices.DeleteFunc(e.listPreimages(c.decoded), func(preimage collision.Content) bool {
		if delayed, isThunk := c.subject.data.(*thunk); isThunk {
			return delayed.lengthLimit > 0 && int64(preimage.GetLength()) >= delayed.lengthLimit &&
				!collision.HasEqualPrefixSums(c.subject.algorithm, preimage, delayed.operands[0].length.listValues())
		}
		return !c.subject.mixtures.HasLength(preimage.GetLength())
	})
}

// testStoredValue returns the condition that d, whose format is injective, equals the stock value stored.
func (e *evaluator) testStoredValue(d *digest, stored value) condition {
	c, result := newClaim(d, stored), never
	for _, c.decoded = range c.alternatives {
		if delayed, isThunk := d.subject.data.(*thunk); isThunk {
			result = e.Or(result, e.testDelayedSum(c, delayed))
		} else {
			result = e.Or(result, e.testTextSum(c, d.subject.data.(*text)))
		}
	}
	return result
}

// testTextSum returns the condition that t, the subject of c, has a checksum in c.decoded.
func (e *evaluator) testTextSum(c claim, t *text) condition {
	s, registry, isExact := c.subject, e.registries[c.subject.algorithm], e.needsExactMatch[c.decoded]
	if t.mayBeOverlong() {
		if overlong := e.getOverlongClaim(c); overlong != nil {
			overlong.fields = append(overlong.fields, overlongField{t, max(t.overlongLength, t.length.minimum), t.length.maximum})
			return e.testWhere(t.length.testAtLeast(t.overlongLength).Not(), func() condition {
				return e.testEqualValues(e.replaceSubject(c.digest, t.getRegularPrefix()), c.stored, 0)
			})
		}
	}
	if isExact {
		// The lengths that the flow excludes may have too many solutions.
		if t = e.narrowText(t); len(t.spans) == 0 || s.algorithm == checksum.SHA256 {
			return e.testEqualStock(c.digest, c.stored)
		}
		s = e.internSubject(s.algorithm, t)
	}
	e.indexSubject(s, t)
	var products []collision.Product
	for _, sum := range c.decoded.listSums(func() []checksum.Sum { return append(s.mixtures.ListVersionSums(), registry.ListSums()...) }) {
		var matches []collision.Product
		var isDecided bool
		if isExact {
			e.chargeWork(forkWork * len(s.pieces) * t.length.countValues())
			matches, isDecided = s.mixtures.MatchUnknownSum(sum, registry)
		} else {
			registry.AddVersions(sum, s.mixtures)
			matches, isDecided = s.mixtures.MatchKnownSum(sum, registry, e.occursAtTear)
		}
		if !isDecided || e.mayMatchByChance(s, matches) {
			return e.testEqualStock(c.digest, c.stored)
		}
		e.chargeWork(forkWork * (1 + len(s.pieces)*len(matches)))
		products = append(products, matches...)
	}
	if !isExact {
		c.preimageCount, c.hasOtherLength = len(e.listFittingPreimages(c)), e.mayHaveOtherLength(c, t)
		e.addClaim(c)
	}
	return e.testProducts(s, products)
}

// mayMatchByChance reports whether s can be, in the flow, in one of products that has MayBeChance.
func (e *evaluator) mayMatchByChance(s *subject, products []collision.Product) bool {
	return slices.ContainsFunc(products, func(product collision.Product) bool {
		return product.MayBeChance && !e.isExcludedInFull(e.testProducts(s, []collision.Product{product}))
	})
}

// testDelayedSum is testTextSum for a thunk.
func (e *evaluator) testDelayedSum(c claim, delayed *thunk) condition {
	isResidue := c.subject.algorithm != checksum.SHA256 && collision.ContainsResidue(c.subject.algorithm, c.decoded.listSums(nil))
	switch {
	case e.needsExactMatch[c.decoded] || isResidue || delayed.encoded != nil:
	case delayed.lengthLimit == 0:
		return e.testReencodedValue(c, delayed)
	case !e.mayCollideAcrossLengths(c.subject, delayed):
		preimages := e.listFittingPreimages(c)
		c.preimageCount = len(preimages)
		if len(preimages) == 0 {
			e.addClaim(c)
			return never
		}
		if len(preimages) == 1 && preimages[0].GetLength() == 0 {
			e.addClaim(c)
			return e.getTruth(delayed).Not()
		}
	}
	return e.testEqualValues(e.expandSubject(c.digest), c.stored, 0)
}

// mayCollideAcrossLengths reports whether s, the concatenation delayed, may have the checksum of a content of another length.
func (e *evaluator) mayCollideAcrossLengths(s *subject, delayed *thunk) bool {
	if s.algorithm == checksum.SHA256 {
		return false
	}
	if s.mayCollide == nil {
		var operands []*collision.Mixtures
		for _, t := range delayed.operands {
			if t.length.maximum > 0 {
				operand := e.internSubject(s.algorithm, t)
				e.indexSubject(operand, t)
				operands = append(operands, operand.mixtures)
			}
		}
		s.mayCollide = new(collision.MayCollideAcrossLengths(s.algorithm, operands))
	}
	return *s.mayCollide
}

func (e *evaluator) testProducts(s *subject, products []collision.Product) condition {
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
