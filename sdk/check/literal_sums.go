package check

import (
	"encoding/binary"
	"math"
	"regexp"
	"strconv"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// minimumLiteralSum excludes sizes and counts, which are common in payload. So does the exclusion of multiples of 256.
// indexLiteralWords has those values, which count only where the data holds them intact.
const minimumLiteralSum = 1 << 24

var (
	hexadecimalRun = regexp.MustCompile(`[[:xdigit:]]{8,}`)
	numeralsByBase = map[int]*regexp.Regexp{10: regexp.MustCompile(`\d+`), 16: regexp.MustCompile(`[[:xdigit:]]+`)}
)

// listLiteralSums returns the literals of loaded that may be checksums which were computed outside the script.
func listLiteralSums(loaded *script.Script) (sums []trace.Checksum) {
	visitNode := func(node syntax.Node) bool {
		if literal, isLiteral := node.(*syntax.Literal); isLiteral {
			for _, value := range decodeLiteral(literal) {
				if value < minimumLiteralSum || value > math.MaxUint32 || value%256 == 0 {
					continue
				}
				for algorithm := range checksum.AlgorithmCount {
					sums = append(sums, trace.Checksum{Algorithm: uint8(algorithm), Prefix: uint32(value), Length: checksum.UnknownLength})
				}
			}
		}
		return true
	}
	for _, module := range loaded.Modules {
		syntax.Walk(module.Syntax, visitNode)
	}
	return sums
}

// decodeLiteral returns the values of trace.Checksum.Prefix that literal may encode.
func decodeLiteral(literal *syntax.Literal) (values []int64) {
	if integer, isInteger := literal.Value.(int64); isInteger {
		return []int64{integer}
	}
	text, _ := literal.Value.(string)
	for _, digits := range hexadecimalRun.FindAllString(text, -1) {
		if decimal, err := strconv.ParseInt(digits, 10, 64); err == nil {
			values = append(values, decimal)
		}
		if prefix, _ := strconv.ParseInt(digits[:8], 16, 64); len(digits) == 8 || len(digits) == 64 {
			values = append(values, prefix)
		}
	}
	isBinary := strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
	if isBinary && (len(text) == 4 || len(text) == 32) {
		values = append(values, int64(binary.BigEndian.Uint32([]byte(text))), int64(binary.LittleEndian.Uint32([]byte(text))))
	}
	return values
}

// indexLiteralWords returns every 32-bit value in the literals and integer globals of loaded: integers and their negations, numerals in
// strings, and four consecutive bytes of a string, a long integer, or a list or tuple of integers.
func indexLiteralWords(loaded *script.Script) checksum.LiteralWords {
	words := checksum.LiteralWords{}
	for _, module := range loaded.Modules {
		addElements := func(elements []syntax.Expr) {
			var content []byte
			for _, element := range elements {
				if integer := getIntegerConstant(module, element); integer != nil && integer.BitLen() <= 8 {
					content = append(content, byte(integer.Int64()))
				}
			}
			words.AddBytes(string(content))
		}
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			expression, _ := node.(syntax.Expr)
			if integer := getIntegerConstant(module, expression); integer != nil {
				words[uint32(integer.Int64())], words[uint32(-integer.Int64())] = true, true
				words.AddBytes(string(integer.Bytes()))
			}
			switch node := node.(type) {
			case *syntax.ListExpr:
				addElements(node.List)
			case *syntax.TupleExpr:
				addElements(node.List)
			case *syntax.Literal:
				text, _ := node.Value.(string)
				words.AddBytes(text)
				for base, numeral := range numeralsByBase {
					for _, digits := range numeral.FindAllString(text, -1) {
						if value, err := strconv.ParseUint(digits, base, 32); err == nil {
							words[uint32(value)] = true
						}
					}
				}
			}
			return true
		})
	}
	return words
}
