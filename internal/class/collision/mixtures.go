package collision

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"lakemoor.example/crashcut/sdk/checksum"
)

// Change is one step in the history of the data: what a process kill at Time leaves.
type Change struct {
	Time int32
	// Piece is an index, or Length for a change of the length.
	Piece int
	// Value is the piece's variant from Time on or, for Length, the number of pieces.
	Value int
}

// Length is the Change.Piece that sets how many leading pieces the data consists of.
const Length = -1

const (
	// ordinalVersionLimit bounds the versions that consist of the i-th variant of every piece.
	ordinalVersionLimit = 64
	// hashedByteLimit bounds the bytes that SHA-256 hashes for the versions that are not principal.
	hashedByteLimit = 256 << 20
)

// Mixtures is the contents that crashes can leave of some data. A version is a mixture that is likely to
// be a preimage, because the data has held it or its writers have aimed at it. It is not safe for concurrent use.
type Mixtures struct {
	algorithm checksum.Algorithm
	pieces    [][]string
	// ends[i] is the length of the first i pieces, and pieceCounts lists the possible i in ascending order.
	ends, pieceCounts []int
	history           []Change
	// principalVersions are the complete ones: those that precede an overwrite, and the ordinal ones.
	principalVersions [][]int
	// principalSums has an element for each of them, which is empty until that is hashed.
	principalSums []checksum.Sum
	// baseVersions are the principal versions that are no prefix of the next, and the mixture that has lost all data.
	// Each of their prefixes is a version.
	baseVersions [][]int
	// principalVersions[principalStarts[i]:principalStarts[i+1]] are the prefixes that baseVersions[i] stands for.
	principalStarts []int
	// SHA-256 is slow, so its versions are hashed on demand: indexedCount steps are done, one per base version and one for
	// the history.
	indexedCount int
	patterns     patternIndex
	graph        *registerGraph
	// sectors is nil until getSectors or JoinPieces, and registry until SetRegistry.
	sectors  *sectorTable
	registry *Registry
	// versions maps a checksum to the versions that have it.
	versions map[checksum.Sum][]versionReference

	// For a CRC, terms[i][v] is the remainder of variant v of piece i, times unshifts[i+1]. unshifts[i] is
	// x^(-8 ends[i]), so a term does not depend on what follows its piece.
	terms    [][]uint32
	unshifts []uint32
	// shifts[i] is the inverse of unshifts[i].
	shifts []uint32
}

// versionReference is variants, or if that is nil the result of the first changeCount changes.
type versionReference struct {
	variants                []int
	changeCount, pieceCount int
}

// NewMixtures indexes the data whose piece i is one of pieces[i], which are distinct and of one length
// above 0. The data consists of the first n pieces for some n in pieceCounts, which is ascending. Before
// the first change in history, which NewMixtures sorts, it has all pieces in their first variant.
func NewMixtures(algorithm checksum.Algorithm, pieces [][]string, pieceCounts []int, history []Change) *Mixtures {
	slices.SortStableFunc(history, func(a, b Change) int { return cmp.Compare(a.Time, b.Time) })
	m := &Mixtures{
		algorithm: algorithm, pieces: pieces, ends: make([]int, len(pieces)+1), pieceCounts: pieceCounts,
		history: history, versions: map[checksum.Sum][]versionReference{},
	}
	for index, variants := range pieces {
		m.ends[index+1] = m.ends[index] + len(variants[0])
	}
	m.selectPrincipalVersions()
	m.selectBaseVersions()
	m.principalSums = make([]checksum.Sum, len(m.principalVersions))
	if algorithm != checksum.SHA256 {
		m.computeTerms()
		m.sumVersions()
	}
	return m
}

// iterateHistory yields the number of changes so far and the variants, after each distinct time. The
// variants are valid until the next iteration.
func (m *Mixtures) iterateHistory() iter.Seq2[int, []int] {
	return func(yield func(int, []int) bool) {
		variants, pieceCount := make([]int, len(m.pieces)), len(m.pieces)
		for index, change := range m.history {
			if change.Piece == Length {
				pieceCount = change.Value
			} else {
				variants[change.Piece] = change.Value
			}
			if (index+1 == len(m.history) || m.history[index+1].Time != change.Time) && !yield(index+1, variants[:pieceCount]) {
				return
			}
		}
	}
}

func (m *Mixtures) selectPrincipalVersions() {
	// An epoch ends before the data shrinks, or before a piece changes for the second time in it.
	variants, pieceCount := make([]int, len(m.pieces)), 0
	epoch, changeEpochs := 1, make([]int, len(m.pieces))
	sequences, longestSequence := make([][]int, len(m.pieces)), 0
	if len(m.pieceCounts) == 1 {
		pieceCount = m.pieceCounts[0]
	}
	endsEpoch := func(change Change) bool {
		return change.Piece == Length && change.Value < pieceCount || change.Piece != Length && changeEpochs[change.Piece] == epoch
	}
	timeEnd := 0
	for index, change := range m.history {
		if index == timeEnd {
			for timeEnd < len(m.history) && m.history[timeEnd].Time == change.Time {
				timeEnd++
			}
			if slices.ContainsFunc(m.history[index:timeEnd], endsEpoch) {
				m.principalVersions = append(m.principalVersions, slices.Clone(variants[:pieceCount]))
				epoch++
			}
		}
		if change.Piece == Length {
			pieceCount = change.Value
			continue
		}
		variants[change.Piece], changeEpochs[change.Piece] = change.Value, epoch
		sequences[change.Piece] = append(sequences[change.Piece], change.Value)
		longestSequence = max(longestSequence, len(sequences[change.Piece]))
	}
	m.principalVersions = append(m.principalVersions, variants[:pieceCount])
	// Writers that do not wait for each other may never all be at the same step.
	for ordinal := 1; ordinal < min(longestSequence-1, ordinalVersionLimit); ordinal++ {
		version := make([]int, len(m.pieces))
		for index, sequence := range sequences {
			if len(sequence) > 0 {
				version[index] = sequence[min(ordinal, len(sequence)-1)]
			}
		}
		m.principalVersions = append(m.principalVersions, version)
	}
	m.addProportionalVersions(sequences, longestSequence)
}

// addProportionalVersions adds the ordinal versions of unaligned rewrites, in which a piece that two writes share
// changes twice. sequences has the successive variants of each piece, at most longestSequence.
func (m *Mixtures) addProportionalVersions(sequences [][]int, longestSequence int) {
	rewriteCount := longestSequence - 1
	for _, sequence := range sequences {
		if len(sequence) > 2 {
			rewriteCount = min(rewriteCount, len(sequence)-1)
		}
	}
	for ordinal := 1; rewriteCount < longestSequence-1 && ordinal < min(rewriteCount, ordinalVersionLimit); ordinal++ {
		version := make([]int, len(m.pieces))
		for index, sequence := range sequences {
			if len(sequence) > 0 {
				version[index] = sequence[ordinal*(len(sequence)-1)/rewriteCount]
			}
		}
		m.principalVersions = append(m.principalVersions, version)
	}
}

func (m *Mixtures) selectBaseVersions() {
	lost := make([]int, len(m.pieces))
	for _, change := range m.history {
		if change.Time == 0 && change.Piece != Length {
			lost[change.Piece] = change.Value
		}
	}
	for index, variants := range m.pieces {
		if zeros := slices.IndexFunc(variants, isZeros); zeros >= 0 {
			lost[index] = zeros
		}
	}
	m.baseVersions, m.principalStarts = [][]int{lost}, []int{0}
	for index, variants := range m.principalVersions {
		last := &m.baseVersions[len(m.baseVersions)-1]
		switch sharedCount := min(len(*last), len(variants)); {
		case !slices.Equal((*last)[:sharedCount], variants[:sharedCount]):
			m.baseVersions, m.principalStarts = append(m.baseVersions, variants), append(m.principalStarts, index)
		case len(variants) > sharedCount:
			*last = variants
		}
	}
	m.principalStarts = append(m.principalStarts, len(m.principalVersions))
}

func isZeros(data string) bool { return data[0] == 0 && data[1:] == data[:len(data)-1] }

// addPrefixVersions indexes the prefixes of baseVersions[base]. listSums returns the checksums of those with each of
// pieceCounts, which is ascending.
func (m *Mixtures) addPrefixVersions(base int, listSums func(pieceCounts []int) []checksum.Sum) {
	variants, principals := m.baseVersions[base], m.principalVersions[m.principalStarts[base]:m.principalStarts[base+1]]
	pieceCounts := slices.Clone(m.listPieceCounts(len(variants)))
	for _, principal := range principals {
		pieceCounts = append(pieceCounts, len(principal))
	}
	slices.Sort(pieceCounts)
	pieceCounts = slices.Compact(pieceCounts)
	sums := listSums(pieceCounts)
	for index, sum := range sums {
		m.versions[sum] = append(m.versions[sum], versionReference{variants: variants[:pieceCounts[index]], pieceCount: pieceCounts[index]})
	}
	for index, principal := range principals {
		m.principalSums[m.principalStarts[base]+index] = sums[sort.SearchInts(pieceCounts, len(principal))]
	}
}

// listPieceCounts returns the possible numbers of pieces up to maximum.
func (m *Mixtures) listPieceCounts(maximum int) []int {
	return m.pieceCounts[:sort.SearchInts(m.pieceCounts, maximum+1)]
}

// hashVersions indexes versions until one has the SHA-256 sum, or none is left.
func (m *Mixtures) hashVersions(sum checksum.Sum) {
	for ; m.algorithm == checksum.SHA256 && m.indexedCount <= len(m.baseVersions) && m.versions[sum] == nil; m.indexedCount++ {
		if m.indexedCount == len(m.baseVersions) {
			m.hashHistory()
			continue
		}
		// The first two and the last ones are complete. Most others lie in the middle of an unaligned rewrite.
		// The second precedes the first, which has lost all data and rarely has a stored checksum.
		base := (len(m.baseVersions) + 1 - m.indexedCount) % len(m.baseVersions)
		variants := m.baseVersions[base]
		m.addPrefixVersions(base, func(pieceCounts []int) (sums []checksum.Sum) {
			state, hashedCount := m.algorithm.NewHash(), 0
			for _, pieceCount := range pieceCounts {
				for ; hashedCount < pieceCount; hashedCount++ {
					state.Write(viewBytes(m.pieces[hashedCount][variants[hashedCount]]))
				}
				sums = append(sums, checksum.Sum(state.Sum(nil)))
			}
			return sums
		})
	}
}

func (m *Mixtures) hashHistory() {
	state, hashedCount, remainingBytes, previousCount := m.algorithm.NewHash(), 0, hashedByteLimit+m.ends[len(m.pieces)], 0
	for changeCount, variants := range m.iterateHistory() {
		isHashed := func(change Change) bool { return change.Piece != Length && change.Piece < hashedCount }
		if len(variants) < hashedCount || slices.ContainsFunc(m.history[previousCount:changeCount], isHashed) {
			state.Reset()
			hashedCount = 0
		}
		remainingBytes -= m.ends[len(variants)] - m.ends[hashedCount]
		if remainingBytes < 0 {
			return
		}
		for ; hashedCount < len(variants); hashedCount++ {
			state.Write(viewBytes(m.pieces[hashedCount][variants[hashedCount]]))
		}
		if sum := checksum.Sum(state.Sum(nil)); m.versions[sum] == nil {
			m.versions[sum] = []versionReference{{changeCount: changeCount, pieceCount: len(variants)}}
		}
		previousCount = changeCount
	}
}

func (m *Mixtures) computeTerms() {
	r := getRing(m.algorithm)
	m.terms, m.unshifts = make([][]uint32, len(m.pieces)), append(make([]uint32, 0, len(m.pieces)+1), polynomialOne)
	var stepLength int
	var step, inverseStep uint32
	m.shifts = []uint32{polynomialOne}
	for index, variants := range m.pieces {
		if len(variants[0]) != stepLength {
			stepLength, step = len(variants[0]), r.raisePolynomial(r.byteUnshift, len(variants[0]))
			inverseStep = r.raisePolynomial(r.byteShift, stepLength)
		}
		m.shifts = append(m.shifts, r.multiplyPolynomials(m.shifts[index], inverseStep))
		m.unshifts = append(m.unshifts, r.multiplyPolynomials(m.unshifts[index], step))
		for _, variant := range variants {
			m.terms[index] = append(m.terms[index], m.computeTerm(index, variant))
		}
	}
}

func (m *Mixtures) computeTerm(piece int, data string) uint32 {
	r := getRing(m.algorithm)
	return r.multiplyPolynomials(r.computeRemainder(data), m.unshifts[piece+1])
}

// convertToSum returns the CRC of pieceCount pieces whose terms add up to parity.
func (m *Mixtures) convertToSum(parity uint32, pieceCount int) checksum.Sum {
	return checksum.NewCRCSum(^getRing(m.algorithm).multiplyPolynomials(^parity, m.shifts[pieceCount]))
}

// convertToParity is the inverse of convertToSum.
func (m *Mixtures) convertToParity(sum checksum.Sum, pieceCount int) uint32 {
	return ^getRing(m.algorithm).multiplyPolynomials(^sum.GetCRC(), m.unshifts[pieceCount])
}

// listParities returns the parity of each prefix of variants, from the empty one on.
func (m *Mixtures) listParities(variants []int) []uint32 {
	parities := make([]uint32, len(variants)+1)
	for index, variant := range variants {
		parities[index+1] = parities[index] ^ m.terms[index][variant]
	}
	return parities
}

func (m *Mixtures) sumVersions() {
	for base, variants := range m.baseVersions {
		m.addPrefixVersions(base, func(pieceCounts []int) (sums []checksum.Sum) {
			parities := m.listParities(variants)
			for _, pieceCount := range pieceCounts {
				sums = append(sums, m.convertToSum(parities[pieceCount], pieceCount))
			}
			return sums
		})
	}
	// parity is the exclusive or of summedTerms, which has one element per piece of the current version.
	var parity uint32
	var summedTerms []uint32
	previousCount := 0
	for changeCount, variants := range m.iterateHistory() {
		hasChanged := previousCount == 0 || len(variants) != len(summedTerms)
		for _, change := range m.history[previousCount:changeCount] {
			if index := change.Piece; index != Length && index < len(summedTerms) {
				term := m.terms[index][change.Value]
				parity, summedTerms[index], hasChanged = parity^summedTerms[index]^term, term, true
			}
		}
		for index := len(summedTerms); index < len(variants); index++ {
			summedTerms = append(summedTerms, m.terms[index][variants[index]])
			parity ^= summedTerms[index]
		}
		for _, term := range summedTerms[len(variants):] {
			parity ^= term
		}
		summedTerms, previousCount = summedTerms[:len(variants)], changeCount
		if hasChanged {
			sum := m.convertToSum(parity, len(variants))
			m.versions[sum] = append(m.versions[sum], versionReference{changeCount: changeCount, pieceCount: len(variants)})
		}
	}
}

func (m *Mixtures) getContent(variants []int) Content {
	content := make(Content, len(variants))
	for index, variant := range variants {
		content[index] = m.pieces[index][variant]
	}
	return content
}

// ListVersionSums returns the checksums of the versions, sorted.
func (m *Mixtures) ListVersionSums() []checksum.Sum {
	m.hashVersions("")
	return slices.Sorted(maps.Keys(m.versions))
}

// FindVersions returns the versions that have the checksum sum.
func (m *Mixtures) FindVersions(sum checksum.Sum) (contents []Content) {
	for _, variants := range m.findVariants(sum) {
		contents = append(contents, m.getContent(variants))
	}
	return contents
}

// findVariants is FindVersions with the variant of each piece in place of its bytes.
func (m *Mixtures) findVariants(sum checksum.Sum) (versions [][]int) {
	m.hashVersions(sum)
	references := m.versions[sum]
	for ; len(references) > 0 && references[0].variants != nil; references = references[1:] {
		versions = append(versions, references[0].variants)
	}
	if len(references) == 0 {
		return versions
	}
	for changeCount, variants := range m.iterateHistory() {
		if len(references) == 0 {
			break
		}
		if changeCount == references[0].changeCount {
			versions, references = append(versions, slices.Clone(variants)), references[1:]
		}
	}
	return slices.CompactFunc(versions, slices.Equal)
}

// HasLength reports whether some mixture consists of length bytes.
func (m *Mixtures) HasLength(length int) bool {
	pieceCount, isBoundary := slices.BinarySearch(m.ends, length)
	_, isPossible := slices.BinarySearch(m.pieceCounts, pieceCount)
	return isBoundary && isPossible
}
