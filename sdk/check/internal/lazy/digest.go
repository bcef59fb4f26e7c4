package lazy

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/script"
)

// A script shifts, masks and formats a checksum before it compares it. Such a function is applied to
// sample checksums: randomSampleCount random ones, the first with each bit flipped, all zeros and all ones.
const (
	randomSampleCount = 1024
	// minimumBitCount is the number of bits that a function must depend on to count as a checksum itself.
	minimumBitCount = 31
	// sampleLengthLimit bounds the length of a sample, and formatCacheLimit the formats that are kept.
	sampleLengthLimit, formatCacheLimit = 1024, 512
)

// digest is a function of the checksum of data with too many contents to enumerate.
type digest struct {
	opaque
	subject *subject
	format  *digestFormat
}

// digestFormat is a function from checksums to values of one immutable type, which fails for no sample.
type digestFormat struct {
	signature string
	compute   func(checksum.Sum) (value, error)
	samples   []value
	// isInjective means that the results collide about as rarely as the checksums do.
	isInjective bool
	// latestSum and latestResult memoize compute, which is exponential where a function uses its operand twice.
	latestSum    checksum.Sum
	latestResult value
	// registered indexes the checksums of the registry.
	registered sumIndex
}

func (f *digestFormat) encodeSum(sum checksum.Sum) (value, error) {
	if sum != f.latestSum {
		result, err := f.compute(sum)
		if err != nil {
			return nil, err
		}
		f.latestSum, f.latestResult = sum, result
	}
	return f.latestResult, nil
}

// getFalseValue returns the only false value of the format's type.
func (f *digestFormat) getFalseValue() value {
	if _, isBytes, isString := asString(f.samples[0]); isString {
		return newString("", isBytes)
	}
	if _, isBoolean := f.samples[0].(starlark.Bool); isBoolean {
		return starlark.False
	}
	return starlark.MakeInt(0)
}

// getFixedLength returns the length of all samples, or -1 if they differ or have none.
func (f *digestFormat) getFixedLength() int {
	length := starlark.Len(f.samples[0])
	if slices.ContainsFunc(f.samples, func(sample value) bool { return starlark.Len(sample) != length }) {
		return -1
	}
	return length
}

// sumIndex finds the checksums that a format maps to a value, among those of a list that only grows.
type sumIndex struct {
	sums         map[string][]checksum.Sum
	indexedCount int
}

func (x *sumIndex) findSums(format *digestFormat, sums []checksum.Sum, stored value) []checksum.Sum {
	if x.sums == nil {
		x.sums = map[string][]checksum.Sum{}
	}
	for _, sum := range sums[x.indexedCount:] {
		if encoded, err := format.encodeSum(sum); err == nil {
			x.sums[encoded.String()] = append(x.sums[encoded.String()], sum)
		}
	}
	x.indexedCount = len(sums)
	return x.sums[stored.String()]
}

// getPlainFormat returns the format of the result of the algorithm's method of io.
func (e *evaluator) getPlainFormat(algorithm checksum.Algorithm) *digestFormat {
	if known := e.formats[algorithm.String()]; known != nil {
		return known
	}
	format := &digestFormat{signature: algorithm.String(), isInjective: true}
	format.compute = func(sum checksum.Sum) (value, error) { return script.ConvertSum(algorithm, sum), nil }
	sum, random := []byte(algorithm.ComputeSum()), rand.NewChaCha8([32]byte{})
	addSample := func() { format.samples = append(format.samples, script.ConvertSum(algorithm, checksum.Sum(sum))) }
	for range randomSampleCount {
		_, _ = random.Read(sum) // It never fails.
		addSample()
	}
	slices.Reverse(format.samples)
	for bit := range 8 * len(sum) {
		sum[bit/8] ^= 1 << (bit % 8)
		addSample()
		sum[bit/8] ^= 1 << (bit % 8)
	}
	for _, filler := range []byte{0, 0xff} {
		sum = slices.Repeat([]byte{filler}, len(sum))
		addSample()
	}
	e.formats[format.signature] = format
	return format
}

// substituteDigests returns a copy of a stock value in which replace has replaced the digests.
func substituteDigests(template value, replace func(*digest) value, depth int) value {
	substituteAll := func(elements []value) []value {
		for index, element := range elements {
			elements[index] = substituteDigests(element, replace, depth+1)
		}
		return elements
	}
	if depth > nestingLimit {
		return replace(nil)
	}
	switch template := template.(type) {
	case *digest:
		return replace(template)
	case starlark.Tuple:
		return starlark.Tuple(substituteAll(slices.Clone(template)))
	case *starlark.List:
		return starlark.NewList(substituteAll(slices.Collect(template.Elements())))
	case *starlark.Dict:
		copied := starlark.NewDict(template.Len())
		for key, stored := range template.Entries() {
			_ = copied.SetKey(key, substituteDigests(stored, replace, depth+1)) // The key is hashable.
		}
		return copied
	}
	return template
}

// deriveDigest returns the result of an operation whose operands are stock, apart from digests of data.
// It returns nil if the result is no digest.
func (e *evaluator) deriveDigest(name string, data *subject, operands starlark.Tuple, operation stockOperation) value {
	isTooDeep := false
	description := substituteDigests(operands, func(d *digest) value {
		if isTooDeep = isTooDeep || d == nil; isTooDeep {
			return starlark.None
		}
		return starlark.NewBuiltin(d.format.signature, nil)
	}, 0)
	signature := fsview.HashString(name + description.String())
	format, isKnown := e.formats[signature]
	if !isKnown && !isTooDeep {
		format = e.newFormat(data.algorithm, signature, func(replace func(*digest) value) (value, error) {
			return operation(substituteDigests(operands, replace, 0).(starlark.Tuple))
		})
		if len(e.formats) == formatCacheLimit {
			clear(e.formats)
		}
		e.formats[signature] = format
	}
	if format == nil || isTooDeep {
		return nil
	}
	return &digest{subject: data, format: format}
}

// newFormat returns the format that evaluate computes from the values of digests, or nil if it is none.
func (e *evaluator) newFormat(algorithm checksum.Algorithm, signature string,
	evaluate func(func(*digest) value) (value, error)) *digestFormat {
	plain, format := e.getPlainFormat(algorithm), &digestFormat{signature: signature}
	for index := range plain.samples {
		sample, err := evaluate(func(d *digest) value { return d.format.samples[index] })
		if err != nil || !slices.Contains([]string{"int", "bool", "string", "bytes"}, sample.Type()) ||
			starlark.Len(sample) > sampleLengthLimit {
			return nil
		}
		e.chargeWork(forkWork + starlark.Len(sample)/4)
		format.samples = append(format.samples, sample)
		if sample.Type() != format.samples[0].Type() {
			return nil
		}
	}
	isEqual := func(a, b value) bool { return isIdentical(a, b) || a.String() == b.String() }
	if slices.EqualFunc(format.samples, plain.samples, isEqual) {
		return plain
	}
	distinct, bitCount := map[string]bool{}, 0
	for index, sample := range format.samples[:len(format.samples)-2] {
		if index < randomSampleCount {
			distinct[sample.String()] = true
		} else if !isEqual(sample, format.samples[0]) {
			bitCount++
		}
	}
	format.isInjective = len(distinct) == randomSampleCount && bitCount >= minimumBitCount
	format.compute = func(sum checksum.Sum) (result value, err error) {
		var operandErr error
		result, err = evaluate(func(d *digest) value {
			operand, err := d.format.encodeSum(sum)
			if err != nil {
				operand, operandErr = starlark.None, err
			}
			return operand
		})
		if operandErr != nil {
			return nil, operandErr
		}
		return result, err
	}
	return format
}

// canProduce reports whether stored, a value of the format's type, resembles the samples.
func (f *digestFormat) canProduce(stored value) bool {
	if integer, isInteger := stored.(starlark.Int); isInteger {
		hasSample := func(sign int) bool {
			return slices.ContainsFunc(f.samples, func(sample value) bool { return sample.(starlark.Int).Sub(integer).Sign() != sign })
		}
		return hasSample(-1) && hasSample(1)
	}
	content, _, _ := asString(stored)
	first, _, _ := asString(f.samples[0])
	var isUsed [256]bool
	longest, prefixLength := 0, len(first)
	for _, sample := range f.samples {
		other, _, _ := asString(sample)
		longest = max(longest, len(other))
		for !strings.HasPrefix(other, first[:prefixLength]) {
			prefixLength--
		}
		for _, character := range []byte(other) {
			isUsed[character] = true
		}
	}
	isUnused := func(character byte) bool { return !isUsed[character] }
	return len(content) <= longest && strings.HasPrefix(content, first[:prefixLength]) && !slices.ContainsFunc([]byte(content), isUnused)
}

// fieldEncoders are the ways in which a file may store a digest that is an integer.
var fieldEncoders = []func(uint32) string{
	func(integer uint32) string { return string(binary.LittleEndian.AppendUint32(nil, integer)) },
	func(integer uint32) string { return string(binary.BigEndian.AppendUint32(nil, integer)) },
	func(integer uint32) string { return strconv.FormatUint(uint64(integer), 10) },
	func(integer uint32) string { return strconv.FormatUint(uint64(integer), 16) },
	func(integer uint32) string { return fmt.Sprintf("%08x", integer) },
}

// isExplained reports whether stored, which has no known preimage, is evidently no checksum of an unknown one.
func (f *digestFormat) isExplained(registry *checksum.Registry, stored value) bool {
	return !f.canProduce(stored) || slices.ContainsFunc(fieldEncoders, func(encodeInteger func(uint32) string) bool {
		encodeField := func(field value) string {
			if integer, isInteger := field.(starlark.Int); isInteger {
				return encodeInteger(uint32(integer.BigInt().Int64()))
			}
			content, _, _ := asString(field)
			return content
		}
		return registry.ExplainsValue(encodeField(stored), func(sum checksum.Sum) string {
			field, _ := f.encodeSum(sum) // A checksum that the format rejects explains nothing.
			return encodeField(field)
		})
	})
}
