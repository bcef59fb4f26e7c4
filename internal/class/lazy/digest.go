package lazy

import (
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/internal/class/sumformat"
	"lakemoor.example/crashcut/sdk/checksum"
)

// digest is a function of the checksum of data with too many contents to enumerate.
type digest struct {
	opaque
	subject *subject
	format  *sumformat.Format
}

// GetFormat implements sumformat.Operand.
func (d *digest) GetFormat() *sumformat.Format { return d.format }

// getFalseValue returns the only false value of the digest's type.
func (d *digest) getFalseValue() value {
	if _, isBytes, isString := asString(d.format.Sample); isString {
		return newString("", isBytes)
	}
	return starlark.MakeInt(0)
}

// getFixedLength returns the length of the digest, or -1 if it varies or the type has none.
func (d *digest) getFixedLength() int {
	if d.format.MinimumLength != d.format.MaximumLength {
		return -1
	}
	return d.format.MinimumLength
}

// storedSum is the set of the checksums that have the bits of sum wherever mask has a 1. The other bits of sum are 0.
type storedSum struct {
	algorithm checksum.Algorithm
	sum, mask checksum.Sum
}

// listSums returns the checksums in the set. Of a truncated SHA-256, it returns those among the results of listKnown.
func (s storedSum) listSums(listKnown func() []checksum.Sum) (sums []checksum.Sum) {
	switch {
	case !slices.ContainsFunc([]byte(s.mask), func(bits byte) bool { return bits != 0xff }):
		return []checksum.Sum{s.sum}
	case s.algorithm != checksum.SHA256: // An injective format drops at most one bit of a CRC.
		return []checksum.Sum{s.sum, checksum.NewCRCSum(s.sum.GetCRC() | ^s.mask.GetCRC())}
	}
	for _, known := range listKnown() {
		index := 0
		for index < len(known) && known[index]&s.mask[index] == s.sum[index] {
			index++
		}
		if index == len(known) {
			sums = append(sums, known)
		}
	}
	return sums
}

func (s storedSum) hasResidue() bool {
	return s.algorithm != checksum.SHA256 && collision.ContainsResidue(s.algorithm, s.listSums(nil))
}

// listFieldEncoders returns the ways in which a file may store a result of format.
func listFieldEncoders(format *sumformat.Format) (encoders []collision.Encoder) {
	if _, isInteger := format.Sample.(starlark.Int); !isInteger {
		return []collision.Encoder{func(sum checksum.Sum) string {
			field, _, _ := asString(format.EncodeSum(sum))
			return field
		}}
	}
	for _, encode := range collision.ListEncoders(checksum.CRC32) {
		encoders = append(encoders, func(sum checksum.Sum) string {
			low, _ := format.EncodeSum(sum).(starlark.Int).And(starlark.MakeUint(1<<32 - 1)).Uint64()
			return encode(checksum.NewCRCSum(uint32(low)))
		})
	}
	return encoders
}
