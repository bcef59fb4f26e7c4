package collision

import (
	"slices"
	"unsafe"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/trace"
)

// Content is a concatenation of strings.
type Content []string

// GetLength returns the number of bytes.
func (c Content) GetLength() (length int) {
	for _, piece := range c {
		length += len(piece)
	}
	return length
}

func (c Content) isEqual(other Content) bool {
	if c.GetLength() != other.GetLength() {
		return false
	}
	rest := ""
	for _, piece := range c {
		for piece != "" {
			if rest == "" {
				rest, other = other[0], other[1:]
			}
			length := min(len(piece), len(rest))
			if piece[:length] != rest[:length] {
				return false
			}
			piece, rest = piece[length:], rest[length:]
		}
	}
	return true
}

// countSharedSuffix returns the number of bytes with which both c and the concatenation of pieceCount pieces end.
// It may omit those of a piece that is only partly shared.
func (c Content) countSharedSuffix(pieceCount int, getPiece func(index int) string) (length int) {
	for own, other := "", ""; ; {
		for ; own == "" && len(c) > 0; c = c[:len(c)-1] {
			own = c[len(c)-1]
		}
		for ; other == "" && pieceCount > 0; pieceCount-- {
			other = getPiece(pieceCount - 1)
		}
		count := min(len(own), len(other))
		if count == 0 || own[len(own)-count:] != other[len(other)-count:] {
			return length
		}
		own, other, length = own[:len(own)-count], other[:len(other)-count], length+count
	}
}

// Registry holds the known preimages of one algorithm. It is not safe for concurrent use.
type Registry struct {
	algorithm checksum.Algorithm
	preimages map[checksum.Sum][]Content
	// sums lists the keys of preimages in the order of their addition.
	sums []checksum.Sum
	// isComputed holds the checksums that the writers of the data have computed, without their preimages.
	isComputed map[trace.Checksum]bool
}

// NewRegistry returns a registry with the shortest preimages of the CRC 0 and of the residues.
func NewRegistry(algorithm checksum.Algorithm) *Registry {
	r := &Registry{algorithm: algorithm, preimages: map[checksum.Sum][]Content{}, isComputed: map[trace.Checksum]bool{}}
	if algorithm != checksum.SHA256 {
		for _, content := range []string{"", "\x00\x00\x00\x00", "\xff\xff\xff\xff"} {
			r.AddPreimages(algorithm.ComputeSum(content), Content{content})
		}
	}
	return r
}

// AddPreimages records that each element of contents has the checksum sum.
func (r *Registry) AddPreimages(sum checksum.Sum, contents ...Content) {
	for _, content := range contents {
		if len(r.preimages[sum]) == 0 {
			r.sums = append(r.sums, sum)
		}
		if !slices.ContainsFunc(r.preimages[sum], content.isEqual) {
			r.preimages[sum] = append(r.preimages[sum], content)
		}
	}
}

// ListSums returns the checksums with a preimage. A later result starts with every earlier one.
func (r *Registry) ListSums() []checksum.Sum { return r.sums }

// ListPreimages returns the known contents with the checksum sum. The caller must not modify the result.
func (r *Registry) ListPreimages(sum checksum.Sum) []Content { return r.preimages[sum] }

// AddVersions records the first few versions of m that have the checksum sum.
func (r *Registry) AddVersions(sum checksum.Sum, m *Mixtures) {
	const versionLimit = 4
	if r.algorithm == checksum.SHA256 && (len(r.preimages[sum]) > 0 || isFiller(string(sum))) {
		return
	}
	versions := m.findVariants(sum)
	for _, variants := range versions[:min(len(versions), versionLimit)] {
		r.AddPreimages(sum, m.getContent(variants))
	}
}

// viewBytes converts without copying. The caller must not modify the result.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
