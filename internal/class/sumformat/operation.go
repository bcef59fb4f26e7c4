package sumformat

import (
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// derivation applies one operation in each case of a word. A method returns nil for operands that are not listed.
type derivation struct {
	// word and caseCount are those of the operands, until the operation replaces them with those of its result.
	word                 *word
	caseIndex, caseCount int
	isWordReplaced       bool
	operation            Operation
}

// replaceWord makes derived the word of the result. It returns false if the word of the operands has several cases.
func (d *derivation) replaceWord(derived word, caseCount int) bool {
	if !d.isWordReplaced && d.caseCount == 1 {
		derived.parent = d.word
		d.word, d.caseCount, d.isWordReplaced = &derived, caseCount, true
	}
	return d.isWordReplaced
}

func (d *derivation) applyOperation(name string, operands []term) term {
	if constants := convertToConstants(operands); constants != nil {
		if result, err := d.operation(constants); err == nil {
			return result
		}
		return nil
	}
	first, isFirstText := convertToText(operands[0])
	switch {
	case name == "str":
		if converted, isText := operands[1].(text); isText {
			return mapASCII(converted, false, strings.Clone)
		}
		return d.formatArguments("%s", operands[1:])
	case name == "repr":
		return d.formatArguments("%r", operands[1:])
	case name == "bytes/1" && !isFirstText:
		return packBytes(operands[0])
	case isFirstText:
		return d.applyTextOperation(name, first, operands)
	}
	number := convertToInteger(operands[0])
	switch {
	case number == nil:
	case name == "int/1" || name == "unary+":
		return number
	case name == "unary~":
		return combineIntegers("^", number, integer{oneBit})
	case name == "unary-":
		return d.applyArithmetic("-", starlark.MakeInt(0), number)
	case len(operands) == 2 && convertToInteger(operands[1]) != nil:
		return d.applyArithmetic(name, operands[0], operands[1])
	}
	return nil
}

// convertToConstants returns nil unless all terms are constants.
func convertToConstants(terms []term) (constants []starlark.Value) {
	for _, current := range terms {
		constant, isConstant := current.(starlark.Value)
		if !isConstant {
			return nil
		}
		constants = append(constants, constant)
	}
	return constants
}

func (d *derivation) applyArithmetic(operator string, left, right term) term {
	if _, isConstant := left.(starlark.Int); isConstant && (operator == "+" || operator == "*") {
		left, right = right, left
	}
	first, second := convertToInteger(left), convertToInteger(right)
	if result := combineIntegers(operator, first, second); result != nil {
		return result
	}
	if minuend, isConstant := left.(starlark.Int); isConstant && operator == "-" {
		return d.addConstant(combineIntegers("^", second, integer{oneBit}).(integer), minuend.Add(starlark.MakeInt(1)).BigInt())
	}
	operand, isConstant := right.(starlark.Int)
	if !isConstant {
		return nil
	}
	constant := operand.BigInt()
	isShift := constant.IsInt64() && constant.Sign() >= 0 && constant.Int64() <= widthLimit
	isPowerOfTwo := constant.Sign() > 0 && countBits(constant) == 1
	switch {
	case operator == "+":
		return d.addConstant(first, constant)
	case operator == "-":
		return d.addConstant(first, new(big.Int).Neg(constant))
	case operator == "<<" && isShift:
		return shiftInteger(first, int(constant.Int64()))
	case operator == ">>" && isShift:
		return shiftInteger(first, -int(constant.Int64()))
	case operator == "*" && isPowerOfTwo:
		return shiftInteger(first, constant.BitLen()-1)
	case operator == "//" && isPowerOfTwo:
		return shiftInteger(first, 1-constant.BitLen())
	case operator == "%" && isPowerOfTwo:
		return combineIntegers("&", first, convertToInteger(operand.Sub(starlark.MakeInt(1))))
	}
	return nil
}

// combineIntegers applies an operator to each pair of bits. It lists an addition only where there can be no carry.
func combineIntegers(operator string, left, right integer) term {
	result := make(integer, max(len(left), len(right)))
	for position := range result {
		a, b := left.getBit(position), right.getBit(position)
		if a.index < 0 && b != zeroBit {
			a, b = b, a
		}
		switch {
		case operator == "^" && b.index < 0:
			result[position] = bit{a.index, a.isNegated != b.isNegated}
		case operator == "&" && b == zeroBit, operator == "|" && b == oneBit:
			result[position] = b
		case operator == "&" && (b == oneBit || a == b), operator == "|" && (b == zeroBit || a == b), operator == "+" && b == zeroBit:
			result[position] = a
		default:
			return nil
		}
	}
	return result.trimSign()
}

// shiftInteger shifts to the right if distance is negative.
func shiftInteger(number integer, distance int) term {
	switch {
	case len(number)+distance > widthLimit:
		return nil
	case distance < 0:
		return number[min(-distance, len(number)-1):]
	}
	return append(slices.Repeat(integer{zeroBit}, distance), number...).trimSign()
}

func (d *derivation) addConstant(number integer, addend *big.Int) term {
	sum := newSumBits(number, addend)
	if len(sum) > widthLimit || !d.replaceWord(word{operand: number, addend: addend}, 1) {
		return nil
	}
	return sum
}

// newSumBits returns the term of the word that is number plus addend.
func newSumBits(number integer, addend *big.Int) integer {
	width := max(len(number), addend.BitLen()+1) + 1
	result := newVariableBits(width)
	if _, isNatural := number.getMagnitude(); isNatural && addend.Sign() >= 0 {
		result[width-1] = zeroBit
	}
	return result
}

var byteTable = func() string {
	var table [256]byte
	for index := range table {
		table[index] = byte(index)
	}
	return string(table[:])
}()

// selectSymbol returns the symbol table[index]. isValid is false if index may be out of range, or two indexes give one byte.
func selectSymbol(table string, index integer) (selected symbol, isValid bool) {
	if index == nil {
		return selected, false
	}
	magnitude, isNatural := index.getMagnitude()
	if !isNatural || len(magnitude) > 8 || 1<<len(magnitude) > len(table) {
		return selected, false
	}
	selected = symbol{table[:1<<len(magnitude)], magnitude}
	return selected, hasDistinctBytes(selected.table)
}

func hasDistinctBytes(table string) bool {
	for index := range len(table) {
		if strings.IndexByte(table, table[index]) != index {
			return false
		}
	}
	return true
}

// packBytes implements bytes for a sequence of integers.
func packBytes(operand term) term {
	numbers, isSequence := operand.(sequence)
	if !isSequence {
		return nil
	}
	result := text{isBytes: true}
	for _, element := range numbers.elements {
		packed, isValid := selectSymbol(byteTable, convertToInteger(element))
		if !isValid {
			return nil
		}
		result.symbols = append(result.symbols, packed)
	}
	return result
}

// mapASCII applies a function that maps each ASCII character to one.
func mapASCII(operand text, isBytes bool, function func(string) string) term {
	result := text{isBytes: isBytes}
	for _, current := range operand.symbols {
		table := function(current.table)
		if strings.ContainsFunc(current.table, func(character rune) bool { return character >= utf8.RuneSelf }) || !hasDistinctBytes(table) {
			return nil
		}
		result.symbols = append(result.symbols, symbol{table, current.bits})
	}
	return result
}

// applyTextOperation handles the operations whose first operand is the text first.
func (d *derivation) applyTextOperation(name string, first text, operands []term) term {
	template, isTemplate := operands[0].(starlark.String)
	switch {
	case name == "+":
		if second, isText := convertToText(operands[1]); isText {
			return text{first.isBytes, slices.Concat(first.symbols, second.symbols)}
		}
	case name == "len/1":
		return starlark.MakeInt(len(first.symbols))
	case name == "bytes/1" && first.isBytes:
		return first
	case name == "bytes/1":
		return mapASCII(first, true, strings.Clone)
	case name == ".upper/0":
		return mapASCII(first, false, strings.ToUpper)
	case name == ".lower/0":
		return mapASCII(first, false, strings.ToLower)
	case name == "int/2" && operands[1] == term(starlark.MakeInt(16)):
		return parseHexadecimal(first)
	case name == "%" && isTemplate:
		if arguments, isSequence := operands[1].(sequence); isSequence && arguments.isTuple {
			return d.formatArguments(string(template), arguments.elements)
		}
		return d.formatArguments(string(template), operands[1:])
	case name == ".format" && isTemplate:
		if converted := strings.NewReplacer("%", "%%", "{}", "%s").Replace(string(template)); !strings.ContainsAny(converted, "{}") {
			return d.formatArguments(converted, operands[1:])
		}
	case name == "index" && isTemplate:
		if selected, isValid := selectSymbol(string(template), convertToInteger(operands[1])); isValid {
			return text{symbols: []symbol{selected}}
		}
	case name == "index" || name == "slice":
		return d.selectSymbols(first, convertToConstants(operands[1:]))
	}
	return nil
}

// selectSymbols implements an index or a slice, by applying it to the tuple of all positions.
func (d *derivation) selectSymbols(operand text, bounds []starlark.Value) term {
	if bounds == nil {
		return nil
	}
	positions := make(starlark.Tuple, len(operand.symbols))
	for index := range positions {
		positions[index] = starlark.MakeInt(index)
	}
	selected, err := d.operation(append([]starlark.Value{positions}, bounds...))
	if err != nil {
		return nil
	}
	positions, isSlice := selected.(starlark.Tuple)
	if !isSlice {
		positions = starlark.Tuple{selected}
	}
	result := text{isBytes: operand.isBytes}
	for _, position := range positions {
		index, _ := position.(starlark.Int).Int64()
		result.symbols = append(result.symbols, operand.symbols[index])
	}
	return result
}

func parseHexadecimal(operand text) term {
	var result integer
	for _, digit := range slices.Backward(operand.symbols) {
		if strings.ToLower(digit.table) != hexadecimalDigits {
			return nil
		}
		result = append(result, digit.bits...)
	}
	return append(result, zeroBit).trimSign()
}

// digitTables has the digits that each conversion of an integer uses.
var digitTables = map[byte]string{
	'd': hexadecimalDigits[:10], 'i': hexadecimalDigits[:10], 's': hexadecimalDigits[:10], 'r': hexadecimalDigits[:10],
	'o': hexadecimalDigits[:8], 'x': hexadecimalDigits, 'X': strings.ToUpper(hexadecimalDigits),
}

// formatArguments implements the operator % of a string. A numeral of several digits must be the only variable argument.
func (d *derivation) formatArguments(template string, arguments []term) term {
	var result text
	variableCount := 0
	for template != "" {
		var part term
		switch literal, _, _ := strings.Cut(template, "%"); {
		case literal != "":
			part, template = starlark.String(literal), template[len(literal):]
		case strings.HasPrefix(template, "%%"):
			part, template = starlark.String("%"), template[2:]
		case len(template) > 1 && len(arguments) > 0:
			if _, isConstant := arguments[0].(starlark.Value); !isConstant {
				variableCount++
			}
			part, template, arguments = d.formatArgument(template[:2], arguments[0]), template[2:], arguments[1:]
		}
		converted, isText := convertToText(part)
		if !isText {
			return nil
		}
		result.symbols = append(result.symbols, converted.symbols...)
	}
	if d.isWordReplaced && variableCount > 1 {
		return nil
	}
	return result
}

func (d *derivation) formatArgument(conversion string, argument term) term {
	switch argument := argument.(type) {
	case starlark.Value:
		result, _ := starlark.Binary(syntax.PERCENT, starlark.String(conversion), starlark.Tuple{argument}) // It is nil after an error.
		return result
	case text:
		if conversion == "%s" && !argument.isBytes {
			return argument
		}
	case integer:
		table := digitTables[conversion[1]]
		if digit, isOneDigit := selectSymbol(table, argument); isOneDigit {
			return text{symbols: []symbol{digit}}
		}
		if table == "" {
			return nil
		}
		numerals := listNumerals(d.word, argument, len(table))
		if d.replaceWord(word{operand: argument, base: int64(len(table)), numerals: numerals}, len(numerals)) {
			return d.word.numerals[d.caseIndex].buildText(table)
		}
	}
	return nil
}
