package lazy

import (
	"cmp"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/input/script"
)

const jsonWhitespace = " \t\n\r"

var decodeBuiltin starlark.Value = script.JSONDecode

// cursor is a position in one variant of a piece. At the start of a piece that has not been entered,
// variant is undecidedVariant, so that the parses which arrive there merge.
type cursor struct{ piece, offset, variant int }

const undecidedVariant = -1

func compareCursors(a, b cursor) int {
	return cmp.Or(cmp.Compare(a.piece, b.piece), cmp.Compare(a.offset, b.offset), cmp.Compare(a.variant, b.variant))
}

// excludesCursor reports whether c and other lie in different variants of one piece.
func (c cursor) excludesCursor(other cursor) bool {
	return c.piece == other.piece && c.variant != other.variant && c.variant != undecidedVariant && other.variant != undecidedVariant
}

// parse is one way to continue from a cursor: under condition, the bytes up to end have the given value.
type parse struct {
	guarded
	end cursor
}

// jsonParser parses all contents of a text at once, whatever its length. A parse ends at its first bad
// token, and parses that reach the same cursor in the same container merge. A value inside one piece goes
// to the stock decoder.
type jsonParser struct {
	*evaluator
	text *text
	// pieces covers the first loadedLength bytes of text.
	pieces       []piece
	loadedLength int64
	parses       map[cursor][]parse
}

// decodeJSON implements json.decode. fallback is nil if the call has no default.
func (e *evaluator) decodeJSON(t *text, fallback value) value {
	p := &jsonParser{evaluator: e, text: t, parses: map[cursor][]parse{}}
	var results []guarded
	var scalars []condition
	for _, start := range p.skipWhitespace(cursor{variant: undecidedVariant}) {
		if rest := p.getRest(start.end); rest != "" && strings.IndexByte(scalarBytes, rest[0]) >= 0 {
			// The length of t may cut a number or a keyword to a valid one, if it excludes the first byte of another kind.
			if other := strings.TrimLeft(rest, scalarBytes+jsonWhitespace); other != "" {
				position := p.getPosition(start.end) + int64(len(rest)-len(other))
				start.condition = e.And(start.condition, t.length.testAtLeast(position+1).Not())
			}
			scalars = append(scalars, start.condition)
			continue
		}
		for _, parsed := range p.parseValue(start.end) {
			var areEnds []condition
			for _, next := range p.skipWhitespace(parsed.end) {
				areEnds = append(areEnds, e.And(next.condition, t.length.testAtLeast(p.getPosition(next.end)+1).Not()))
			}
			isValid := e.And(start.condition, parsed.condition, t.length.testAtLeast(p.getPosition(parsed.end)), e.Unite(areEnds...))
			results = append(results, guarded{isValid, parsed.value})
		}
	}
	return e.forkOnCondition(e.Or(scalars...), func() value { return e.decodeStockJSON(t, fallback) }, func() value {
		return e.forkOnCondition(e.Unite(listConditions(results)...), func() value { return e.mergeCases(results) }, func() value {
			if fallback == nil {
				return e.failFlow("json.decode: the input is not valid JSON")
			}
			return fallback
		})
	})
}

func (e *evaluator) decodeStockJSON(encoded, fallback value) value {
	return e.applyStock([]value{encoded}, func(operands []value) (value, error) {
		decoded, err := e.callStock(decodeBuiltin, operands, 1)
		if _, isString := operands[0].(starlark.String); err != nil && isString && fallback != nil {
			return fallback, nil
		}
		return decoded, err
	})
}

// isAtEnd reports whether no piece is left for at, and otherwise loads its piece. A line of a log needs few of its pieces.
func (p *jsonParser) isAtEnd(at cursor) bool {
	if at.piece == len(p.pieces) && p.loadedLength < p.text.length.maximum {
		c, offset, length := p.text.locateByte(p.loadedLength)
		p.pieces = append(p.pieces, piece{p.projectLine(c, offset, offset+length, p.text.terminator), p.loadedLength})
		p.loadedLength += length
	}
	return at.piece >= len(p.pieces)
}

func (p *jsonParser) getPosition(at cursor) int64 {
	if p.isAtEnd(at) {
		return p.text.length.maximum
	}
	return p.pieces[at.piece].position + int64(at.offset)
}

// getRest returns the bytes from an entered cursor to the end of its piece, which are none only at the end of the text.
func (p *jsonParser) getRest(at cursor) string {
	if p.isAtEnd(at) {
		return ""
	}
	return p.pieces[at.piece].variants[at.variant][at.offset:]
}

func (p *jsonParser) advanceCursor(at cursor, distance int) cursor {
	if distance > 0 && distance == len(p.getRest(at)) {
		return cursor{piece: at.piece + 1, variant: undecidedVariant}
	}
	return cursor{at.piece, at.offset + distance, at.variant}
}

// enterPiece returns the entered cursors that at stands for.
func (p *jsonParser) enterPiece(at cursor) (entered []parse) {
	p.chargeWork(conditionWork)
	if at.variant != undecidedVariant || p.isAtEnd(at) {
		return []parse{{guarded{condition: always}, at}}
	}
	for variant, isSelected := range p.pieces[at.piece].conditions {
		if isSelected = p.applyFacts(isSelected); isSelected != never {
			entered = append(entered, parse{guarded{condition: isSelected}, cursor{piece: at.piece, variant: variant}})
		}
	}
	return entered
}

// skipWhitespace returns the entered cursors of the next other byte, or of the end of the text.
func (p *jsonParser) skipWhitespace(at cursor) (results []parse) {
	for isReached := always; isReached != never; at = (cursor{piece: at.piece + 1, variant: undecidedVariant}) {
		var areBlank []condition
		for _, entered := range p.enterPiece(at) {
			rest := p.getRest(entered.end)
			distance := len(rest) - len(strings.TrimLeft(rest, jsonWhitespace))
			if rest != "" && distance == len(rest) {
				areBlank = append(areBlank, entered.condition)
			} else {
				results = append(results, parse{guarded{condition: p.And(isReached, entered.condition)},
					p.advanceCursor(entered.end, distance)})
			}
		}
		isReached = p.And(isReached, p.Unite(areBlank...))
	}
	return results
}

// parseValue returns the valid parses of the value that starts at an entered cursor.
func (p *jsonParser) parseValue(at cursor) []parse {
	results, isKnown := p.parses[at]
	rest := p.getRest(at)
	if isKnown || rest == "" {
		return results
	}
	switch length := measureValue(rest); {
	case length >= 0:
		results = p.decodeToken(always, rest[:length], p.advanceCursor(at, length))
	case rest[0] == '"':
		results = p.parseString(at)
	case rest[0] == '[' || rest[0] == '{':
		results = p.parseContainer(at, rest[0] == '{')
	default:
		results = p.parseScalar(always, "", at)
	}
	p.parses[at] = results
	return results
}

// decodeToken returns the parse of token, or none if it is not valid.
func (p *jsonParser) decodeToken(isSelected condition, token string, end cursor) []parse {
	p.chargeWork(conditionWork + len(token)/2)
	decoded, err := p.callStock(decodeBuiltin, []value{starlark.String(token)}, 1)
	if err != nil {
		return nil
	}
	return []parse{{guarded{isSelected, p.importValue(decoded, nil)}, end}}
}

// skipPunctuation returns the cursors after whitespace and the byte expected.
func (p *jsonParser) skipPunctuation(at cursor, expected byte) (results []parse) {
	for _, next := range p.skipWhitespace(at) {
		if rest := p.getRest(next.end); rest != "" && rest[0] == expected {
			results = append(results, parse{next.guarded, p.advanceCursor(next.end, 1)})
		}
	}
	return results
}

// parseNextValue is parseValue after whitespace, with isReached added to the conditions.
func (p *jsonParser) parseNextValue(isReached condition, at cursor) (results []parse) {
	for _, start := range p.skipWhitespace(at) {
		for _, parsed := range p.parseValue(start.end) {
			parsed.condition = p.And(isReached, start.condition, parsed.condition)
			results = append(results, parsed)
		}
	}
	return results
}
