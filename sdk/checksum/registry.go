package checksum

import (
	"encoding/binary"
	"slices"
	"strings"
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
	return slices.Equal(c, other) || c.GetLength() == other.GetLength() && strings.Join(c, "") == strings.Join(other, "")
}

// Registry holds the known preimages of one algorithm. It is not safe for concurrent use.
type Registry struct {
	algorithm Algorithm
	preimages map[Sum][]Content
	// sums lists the keys of preimages in the order of their addition.
	sums []Sum
}

// NewRegistry returns a registry with the shortest preimages of the CRCs that look like filler, 0 and 0xffffffff.
func NewRegistry(algorithm Algorithm) *Registry {
	r := &Registry{algorithm: algorithm, preimages: map[Sum][]Content{}}
	if algorithm != SHA256 {
		for _, content := range []string{"", "\xff\xff\xff\xff"} {
			r.AddPreimages(algorithm.ComputeSum(content), Content{content})
		}
	}
	return r
}

// AddPreimages records that each element of contents has the checksum sum.
func (r *Registry) AddPreimages(sum Sum, contents ...Content) {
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
func (r *Registry) ListSums() []Sum { return r.sums }

// ListPreimages returns the known contents with the checksum sum.
func (r *Registry) ListPreimages(sum Sum) []Content {
	preimages := slices.Clone(r.preimages[sum])
	// Any data followed by its own little-endian CRC has the CRC of four zero bytes.
	if r.algorithm != SHA256 && sum == r.algorithm.ComputeSum("\x00\x00\x00\x00") {
		for _, inner := range r.sums {
			for _, body := range r.preimages[inner] {
				preimages = append(preimages, append(slices.Clip(body), string(binary.LittleEndian.AppendUint32(nil, inner.GetCRC()))))
			}
		}
	}
	return preimages
}

// ExplainsValue reports whether the origin of stored, the bytes of a checksum field, is known. It is if they
// are filler, a known checksum in the format that encode returns, a torn mixture of those, or a part of a
// preimage. Otherwise stored may be the checksum of an unknown mixture, and the assumption does not apply.
func (r *Registry) ExplainsValue(stored string, encode func(Sum) string) bool {
	if stored == "" || len(stored) > 2 && strings.Count(stored, stored[:1]) == len(stored) {
		return true
	}
	prefixLength := len(stored) - len(strings.TrimLeft(stored, "\x00"))
	suffixLength := len(stored) - len(strings.TrimRight(stored, "\x00"))
	for _, sum := range r.sums {
		known := encode(sum)
		for prefixLength < len(stored) && strings.HasPrefix(known, stored[:prefixLength+1]) {
			prefixLength++
		}
		for suffixLength < len(stored) && strings.HasSuffix(known, stored[len(stored)-suffixLength-1:]) {
			suffixLength++
		}
	}
	return prefixLength+suffixLength >= len(stored) || r.hasPieceSuffix(stored) || r.hasSubstring(strings.Trim(stored, "\x00"))
}

// hasPieceSuffix is a fast path of hasSubstring. A file can end after each of its pieces, which gives a trailer
// one value per piece, and a search of all bytes for each value would dominate the check.
func (r *Registry) hasPieceSuffix(suffix string) bool {
	for _, sum := range r.sums {
		for _, content := range r.preimages[sum] {
			if slices.ContainsFunc(content, func(piece string) bool { return strings.HasSuffix(piece, suffix) }) {
				return true
			}
		}
	}
	return false
}

func (r *Registry) hasSubstring(substring string) bool {
	for _, sum := range r.sums {
		for _, content := range r.preimages[sum] {
			tail := ""
			for _, piece := range content {
				if strings.Contains(piece, substring) || strings.Contains(tail+piece[:min(len(piece), len(substring))], substring) {
					return true
				}
				tail += piece[max(0, len(piece)-len(substring)):]
				tail = tail[max(0, len(tail)-len(substring)):]
			}
		}
	}
	return false
}
