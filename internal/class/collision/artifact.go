package collision

import (
	"encoding/hex"
	"slices"
	"sort"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/pattern"
)

// A crash also damages the field that holds a checksum. An artifact is a value of which every byte has a known origin
// other than the computation of this checksum: filler, a part of another checksum whose preimage is known, or output of
// io.pattern. Artifacts are computed without regard to what else the files hold, and are a tiny share of all values, so a
// checksum of unknown content is one only by chance. That bytes merely occur in checksummed data proves nothing.

const (
	// spliceLimit bounds the checksums that count as parts of a torn CRC, whose artifacts grow with its square.
	spliceLimit = 128
	// fieldMargin is the distance from an end of the data within which pattern bytes may be read as its CRC.
	fieldMargin = 16
	// runMargin exceeds the length of a run that pattern.FindRun may miss.
	runMargin = 128
	crcLength = 4
)

// Encoder returns the bytes of a field that holds a checksum.
type Encoder func(checksum.Sum) string

// ListEncoders returns the usual encodings of the algorithm's checksums.
func ListEncoders(a checksum.Algorithm) []Encoder {
	if a == checksum.SHA256 {
		return slices.Clone(standardEncoders[:3])
	}
	return slices.Clone(standardEncoders)
}

var standardEncoders = []Encoder{
	func(sum checksum.Sum) string { return string(sum) },
	reverseBytes,
	func(sum checksum.Sum) string { return hex.EncodeToString([]byte(sum)) },
	func(sum checksum.Sum) string { return strconv.FormatUint(uint64(sum.GetCRC()), 16) },
	func(sum checksum.Sum) string { return strconv.FormatUint(uint64(sum.GetCRC()), 10) },
	func(sum checksum.Sum) string { return string(invertCRC(sum)) },
	func(sum checksum.Sum) string { return reverseBytes(invertCRC(sum)) },
}

func invertCRC(sum checksum.Sum) checksum.Sum { return checksum.NewCRCSum(^sum.GetCRC()) }

func reverseBytes(sum checksum.Sum) string {
	reversed := []byte(sum)
	slices.Reverse(reversed)
	return string(reversed)
}

// TearTest reports whether the bytes of field occur where a crash can tear a file.
type TearTest func(field string) bool

// IsCrashDamage reports whether sum, which has no known preimage, is what a crash has made of a checksum field. An intact CRC can
// resemble a torn one, so such an artifact must also satisfy occursAtTear, which is nil for a checksum too long for that.
// m is the data that sum is compared with. It must be nil if that data may have a length outside the result of ListArtifactLengths.
func (r *Registry) IsCrashDamage(sum checksum.Sum, m *Mixtures, encoders []Encoder, occursAtTear TearTest) bool {
	return IsFillerOrPattern(sum, m, encoders) || r.IsArtifact(sum, m, encoders) &&
		(occursAtTear == nil || slices.ContainsFunc(encoders, func(encode Encoder) bool { return occursAtTear(encode(sum)) }))
}

// IsArtifact reports whether one of encoders maps sum to an artifact. m is nil, or the data that sum is compared with.
func (r *Registry) IsArtifact(sum checksum.Sum, m *Mixtures, encoders []Encoder) bool {
	if IsFillerOrPattern(sum, m, encoders) {
		return true
	}
	nearby := m.indexPatterns()
	var spliced []checksum.Sum
	if len(r.sums) <= spliceLimit || r.algorithm == checksum.SHA256 {
		spliced = r.sums
	}
	if m != nil {
		spliced = slices.Concat(spliced, m.principalSums[max(0, len(m.principalSums)-spliceLimit):])
	}
	return slices.ContainsFunc(encoders, func(encode Encoder) bool {
		field := encode(sum)
		return isFiller(field) || isSplice(field, spliced, encode, nearby.margins) ||
			isFragment(field, spliced, encode) || isFragment(field, r.sums, encode)
	})
}

// IsFillerOrPattern is IsArtifact for the artifacts that need no tear inside the field: one repeated byte, and output of io.pattern.
func IsFillerOrPattern(sum checksum.Sum, m *Mixtures, encoders []Encoder) bool {
	return slices.ContainsFunc(encoders, func(encode Encoder) bool { return isRepetition(encode(sum)) }) ||
		len(m.indexPatterns().fields.listBounds(sum, encoders)) > 0
}

func isRepetition(field string) bool { return field == "" || field[1:] == field[:len(field)-1] }

// isFiller reports whether field repeats one byte, or is zeros around at most two others.
func isFiller(field string) bool {
	return len(strings.Trim(field, "\x00")) <= 2 || isRepetition(field)
}

// isFragment reports whether field is the start or the end of the field of one of sums, with zeros or nothing for the rest.
func isFragment(field string, sums []checksum.Sum, encode Encoder) bool {
	field = strings.Trim(field, "\x00")
	return slices.ContainsFunc(sums, func(sum checksum.Sum) bool {
		known := encode(sum)
		return strings.HasPrefix(known, field) || strings.HasSuffix(known, field)
	})
}

// isSplice reports whether field has two parts: one from the field of one of sums, and one from another or from margins.
func isSplice(field string, sums []checksum.Sum, encode Encoder, margins []string) bool {
	prefixLength, suffixLength, cutLength := 0, 0, 0
	for _, sum := range sums {
		known := encode(sum)
		for prefixLength < len(field) && strings.HasPrefix(known, field[:prefixLength+1]) {
			prefixLength++
		}
		for suffixLength < len(field) && strings.HasSuffix(known, field[len(field)-suffixLength-1:]) {
			suffixLength++
		}
		// The last bytes of a file that ends inside its trailer are data, and then the start of the trailer.
		for length := cutLength + 1; length < min(crcLength, len(known)); length++ {
			if strings.HasSuffix(field, known[:length]) {
				cutLength = length
			}
		}
	}
	return prefixLength+suffixLength >= len(field) || len(field) == crcLength && slices.ContainsFunc(margins, func(margin string) bool {
		return strings.Contains(margin, field[prefixLength:]) || strings.Contains(margin, field[:len(field)-max(suffixLength, cutLength)])
	})
}

// patternIndex holds the bytes of the pattern stream that continue the data around its start and around each of its ends.
type patternIndex struct {
	// fields has each three and four consecutive bytes.
	fields fieldIndex
	// margins has those around the start, and around the ends of the principal versions.
	margins []string
}

func (m *Mixtures) indexPatterns() patternIndex {
	if m == nil || m.algorithm == checksum.SHA256 {
		return patternIndex{}
	}
	if m.patterns.fields != nil {
		return m.patterns
	}
	m.patterns.fields = fieldIndex{}
	bounds, isPrincipal := []int{-fieldMargin}, map[int]bool{-fieldMargin: true}
	for _, pieceCount := range m.pieceCounts {
		bounds = append(bounds, m.ends[pieceCount])
	}
	for _, variants := range m.principalVersions {
		isPrincipal[m.ends[len(variants)]] = true
	}
	for index, variants := range m.pieces {
		near := bounds[sort.SearchInts(bounds, m.ends[index]-runMargin):sort.SearchInts(bounds, m.ends[index+1]+runMargin)]
		for _, bound := range near {
			for _, variant := range variants {
				m.patterns.addMargins(viewBytes(variant), bound, bound-m.ends[index], isPrincipal[bound])
			}
		}
	}
	return m.patterns
}

// addMargins adds the stream around offset for each run of data near it. offset, the position of bound, may lie outside data.
func (x *patternIndex) addMargins(data []byte, bound, offset int, isPrincipal bool) {
	end := min(len(data), offset+2*runMargin)
	for start := max(0, offset-2*runMargin); start < end; {
		run, isFound := pattern.FindRun(data[start:end])
		if !isFound {
			return
		}
		distance := run.Skip + offset - fieldMargin - start - run.Offset
		skip := distance & (pattern.WordSize - 1)
		stream := make([]byte, skip+2*fieldMargin)
		pattern.Fill(stream, run.Counter+uint64((distance-skip)/pattern.WordSize))
		margin := string(stream[skip:])
		for position := range len(margin) - crcLength + 1 {
			x.fields.addBound(margin[position:][:crcLength], bound)
			x.fields.addBound(margin[position:][:crcLength-1], bound)
		}
		if isPrincipal && len(x.margins) < spliceLimit && !slices.Contains(x.margins, margin) {
			x.margins = append(x.margins, margin)
		}
		start += run.Offset + run.Length
	}
}
