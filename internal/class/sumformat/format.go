// Package sumformat describes the functions that a script applies to a checksum before it compares it.
//
// Only the operations in operation.go yield a format. Each is modelled bit by bit, so the type and length of a result,
// the absence of errors, and the checksums that give a value are derived for all checksums, and never sampled.
package sumformat

import (
	"reflect"
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
)

const (
	// minimumBitCount is the number of bits of a checksum that a result must determine to count as a checksum itself.
	minimumBitCount = 31
	// nestingLimit bounds the depth of an operand, and cacheLimit the formats in a Cache.
	nestingLimit, cacheLimit = 3, 4096
)

// Format is a function from checksums to integers, strings or bytes, which fails for no checksum.
type Format struct {
	// Signature is equal for formats that result from the same operations.
	Signature string
	// Sample is one of the results.
	Sample starlark.Value
	// IsInjective means that a result is equivalent to minimumBitCount or more fixed bits of the checksum.
	IsInjective bool
	// MinimumLength and MaximumLength bound the length of a result. Both are -1 for integers.
	MinimumLength, MaximumLength int

	algorithm checksum.Algorithm
	word      *word
	// terms has the result for each case of word.
	terms   []term
	compute func(checksum.Sum) (starlark.Value, error)
	// latestSum and latestResult memoize compute, which is exponential where a function uses its operand twice.
	latestSum    checksum.Sum
	latestResult starlark.Value
}

// Operand is a value that stands for a result of a format.
type Operand interface {
	starlark.Value
	GetFormat() *Format
}

// Operation is the interpreter's implementation of an operation.
type Operation = func(operands []starlark.Value) (starlark.Value, error)

// EncodeSum returns the result of the format for sum.
func (f *Format) EncodeSum(sum checksum.Sum) starlark.Value {
	if sum != f.latestSum {
		result, err := f.compute(sum)
		if err != nil {
			panic("a listed operation on a checksum failed: " + err.Error())
		}
		f.latestSum, f.latestResult = sum, result
	}
	return f.latestResult
}

// DecodeValue inverts an injective format, which maps a checksum to stored if and only if clearing the bits of the
// checksum that mask lacks gives one of sums.
func (f *Format) DecodeValue(stored starlark.Value) (sums []checksum.Sum, mask checksum.Sum) {
	length := f.algorithm.GetSumLength()
	for index, current := range f.terms {
		known, isMatch := matchTerm(current, stored)
		if !isMatch {
			continue
		}
		known, _ = f.word.invertBits(known, index)
		sum := checksum.Sum(known.values.FillBytes(make([]byte, length)))
		if isEqual, _ := starlark.Equal(f.EncodeSum(sum), stored); isEqual && !slices.Contains(sums, sum) {
			sums, mask = append(sums, sum), checksum.Sum(known.mask.FillBytes(make([]byte, length)))
		}
	}
	return sums, mask
}

// completeFormat derives the exported fields from the terms. It returns nil if they differ in type.
func completeFormat(f *Format) *Format {
	var err error
	if f.Sample, err = f.compute(f.algorithm.ComputeSum()); err != nil {
		return nil
	}
	f.IsInjective, f.MinimumLength, f.MaximumLength = true, getLength(f.terms[0]), -1
	for index, current := range f.terms {
		if getTypeName(current) != f.Sample.Type() || !slices.Contains([]string{"int", "string", "bytes"}, f.Sample.Type()) {
			return nil
		}
		known, isLossless := f.word.invertBits(listBits(current), index)
		f.IsInjective = f.IsInjective && isLossless && countBits(known.mask) >= minimumBitCount
		f.MinimumLength, f.MaximumLength = min(f.MinimumLength, getLength(current)), max(f.MaximumLength, getLength(current))
	}
	return f
}

// Cache holds the formats of one script. It is not safe for concurrent use, and neither are its formats.
type Cache struct {
	plain   [checksum.AlgorithmCount]*Format
	derived map[string]*Format
}

// GetPlainFormat returns the format of the result of the algorithm's method of io.
func (c *Cache) GetPlainFormat(algorithm checksum.Algorithm) *Format {
	if c.plain[algorithm] == nil {
		bitCount := 8 * algorithm.GetSumLength()
		var result term = append(newVariableBits(bitCount), zeroBit)
		if algorithm == checksum.SHA256 {
			result = newDigits(bitCount/digitWidth, hexadecimalDigits)
		}
		c.plain[algorithm] = completeFormat(&Format{
			Signature: algorithm.String(), algorithm: algorithm, word: new(word), terms: []term{result},
			compute: func(sum checksum.Sum) (starlark.Value, error) { return script.ConvertSum(algorithm, sum), nil },
		})
	}
	return c.plain[algorithm]
}

// DeriveFormat returns the format of the result of the operation that name identifies, or nil if that is not listed.
// operands are concrete, apart from values of type Operand, which are all functions of one checksum.
func (c *Cache) DeriveFormat(name string, operands starlark.Tuple, operation Operation) *Format {
	var formats []*Format
	description := substituteOperands(operands, func(operand Operand) starlark.Value {
		formats = append(formats, operand.GetFormat())
		return reference{starlark.NewBuiltin(operand.GetFormat().Signature, nil), operand.GetFormat()}
	}, 0)
	if description == nil || len(formats) == 0 || slices.ContainsFunc(formats, func(f *Format) bool { return f.word != formats[0].word }) {
		return nil
	}
	signature := fsview.HashString(name + description.String())
	format, isKnown := c.derived[signature]
	if !isKnown {
		if c.derived == nil || len(c.derived) == cacheLimit {
			c.derived = map[string]*Format{}
		}
		format = c.buildFormat(formats[0], signature, name, description.(starlark.Tuple), operation)
		c.derived[signature] = format
	}
	return format
}

func (c *Cache) buildFormat(first *Format, signature, name string, operands starlark.Tuple, operation Operation) *Format {
	format := &Format{Signature: signature, algorithm: first.algorithm, compute: func(sum checksum.Sum) (starlark.Value, error) {
		encodeOperand := func(operand Operand) starlark.Value { return operand.GetFormat().EncodeSum(sum) }
		return operation(substituteOperands(operands, encodeOperand, 0).(starlark.Tuple))
	}}
	// The rules for terms assume that the types and the number of the operands are valid.
	if _, err := format.compute(first.algorithm.ComputeSum()); err != nil {
		return nil
	}
	d := &derivation{word: first.word, caseCount: len(first.terms), operation: operation}
	for ; d.caseIndex < d.caseCount; d.caseIndex++ {
		result := d.applyOperation(name, convertOperands(operands, min(d.caseIndex, len(first.terms)-1)))
		if result == nil || getLength(result) > lengthLimit {
			return nil
		}
		format.terms = append(format.terms, result)
	}
	format.word = d.word
	if plain := c.GetPlainFormat(first.algorithm); format.word == plain.word && reflect.DeepEqual(format.terms, plain.terms) {
		return plain
	}
	return completeFormat(format)
}

// reference is an Operand that keeps only its format alive. Its string form has the signature.
type reference struct {
	*starlark.Builtin
	format *Format
}

func (r reference) GetFormat() *Format { return r.format }

// substituteOperands returns a copy of template in which replace has replaced each Operand. It returns nil if template
// is nested too deeply, or has a dict or a set.
func substituteOperands(template starlark.Value, replace func(Operand) starlark.Value, depth int) starlark.Value {
	switch template := template.(type) {
	case Operand:
		return replace(template)
	case *starlark.Dict, *starlark.Set:
		return nil
	case starlark.Tuple, *starlark.List:
		if depth == nestingLimit {
			return nil
		}
		var elements starlark.Tuple
		for element := range starlark.Elements(template.(starlark.Iterable)) {
			element = substituteOperands(element, replace, depth+1)
			if element == nil {
				return nil
			}
			elements = append(elements, element)
		}
		if _, isList := template.(*starlark.List); isList {
			return starlark.NewList(elements)
		}
		return elements
	}
	return template
}

// convertOperands returns the terms of the elements of a result of substituteOperands, in one case of their word.
func convertOperands(operands starlark.Iterable, caseIndex int) (terms []term) {
	for operand := range starlark.Elements(operands) {
		switch operand := operand.(type) {
		case Operand:
			terms = append(terms, operand.GetFormat().terms[caseIndex])
		case starlark.Tuple, *starlark.List:
			_, isTuple := operand.(starlark.Tuple)
			terms = append(terms, sequence{isTuple, convertOperands(operand.(starlark.Iterable), caseIndex)})
		default:
			terms = append(terms, operand)
		}
	}
	return terms
}
