package lazy

import (
	"encoding/binary"
	"strings"
)

// scalarBytes are those of a number, true, false and null. Any other byte ends such a token.
const scalarBytes = "0123456789+-.Eaeflnrstu"

// measureValue returns the length of the JSON value at the start of content if it is valid, any length
// if it is not, or -1 if it does not end inside content.
func measureValue(content string) int {
	if strings.IndexByte(`"[{`, content[0]) < 0 {
		if rest := strings.TrimLeft(content, scalarBytes); rest != "" {
			return len(content) - len(rest)
		}
		return -1
	}
	depth := 0
	for offset := 0; offset < len(content); offset++ {
		switch content[offset] {
		case '"':
			length, _ := measureString(content[offset+1:], false)
			if length < 0 {
				return -1
			}
			offset += length
		case '[', '{':
			depth++
		case ']', '}':
			depth--
		}
		if depth == 0 {
			return offset + 1
		}
	}
	return -1
}

// measureString returns the length of content up to and including its first unescaped quote, or -1.
// isEscaped says whether a backslash precedes content, and endsEscaped whether one precedes what follows it.
func measureString(content string, isEscaped bool) (length int, endsEscaped bool) {
	for offset := range len(content) {
		if content[offset] == '"' && !isEscaped {
			return offset + 1, false
		}
		isEscaped = content[offset] == '\\' && !isEscaped
	}
	return -1, isEscaped
}

// parseScalar continues a token that starts with prefix.
func (p *jsonParser) parseScalar(isReached condition, prefix string, at cursor) (results []parse) {
	for _, entered := range p.enterPiece(at) {
		rest, isSelected := p.getRest(entered.end), p.And(isReached, entered.condition)
		length := len(rest) - len(strings.TrimLeft(rest, scalarBytes))
		end := p.advanceCursor(entered.end, length)
		if rest != "" && length == len(rest) {
			results = append(results, p.parseScalar(isSelected, prefix+rest, end)...)
		} else {
			results = append(results, p.decodeToken(isSelected, prefix+rest[:length], end)...)
		}
	}
	return results
}

// hasControlCharacter reports whether content has a byte that RFC 8259 forbids in a string.
func hasControlCharacter(content string) bool {
	const wordSize, spaces, highBits = 8, 0x2020202020202020, 0x8080808080808080
	for ; len(content) >= wordSize; content = content[wordSize:] {
		if word := binary.LittleEndian.Uint64([]byte(content[:wordSize])); (word-spaces)&^word&highBits != 0 {
			return true
		}
	}
	return strings.ContainsFunc(content, func(character rune) bool { return character < ' ' })
}

// isVerbatim reports whether content is valid in a string, and decodes to itself whatever surrounds it.
func isVerbatim(content string) bool {
	return isASCII(content) && !strings.Contains(content, `\`) && !hasControlCharacter(content)
}

// continuesString reports whether every variant of c continues a verbatim string, on one line.
func (c *cell) continuesString() bool {
	if c.isInString == 0 {
		c.isInString = 1
		for _, content := range c.variants {
			if !isVerbatim(content) || strings.Contains(content, `"`) {
				c.isInString = -1
			}
		}
	}
	return c.isInString == 1
}

// parseString parses the string whose opening quote is at an entered cursor. A verbatim string is a part of the text.
func (p *jsonParser) parseString(quote cursor) (results []parse) {
	first := p.advanceCursor(quote, 1)
	start, head, needsDecoding := p.getPosition(first), "", false
	for isReached, at := always, first; isReached != never && !p.isAtEnd(at); at = (cursor{at.piece + 1, 0, undecidedVariant}) {
		if at.variant == undecidedVariant && (p.text.terminator == "" || p.text.terminator == "\n") && p.pieces[at.piece].continuesString() {
			continue
		}
		var areOpen []condition
		for _, entered := range p.enterPiece(at) {
			content, _, isClosed := strings.Cut(p.getRest(entered.end), `"`)
			p.chargeWork(conditionWork + len(content)/8)
			switch {
			case p.text.terminator != "" && strings.Contains(content, p.text.terminator):
			case hasControlCharacter(content):
			case !isASCII(content) || strings.Contains(content, `\`):
				needsDecoding = true
			case isClosed:
				// Only the pieces between the first and the last can have several variants in this parse.
				middle := p.text.getSubtext(start+int64(len(head)), newConstant(p.getPosition(at)-start-int64(len(head))))
				decoded := appendText(appendText(newLiteral(head, false), middle), newLiteral(content, false))
				end := p.advanceCursor(entered.end, len(content)+1)
				results = append(results, parse{guarded{p.And(isReached, entered.condition), p.simplifyText(decoded)}, end})
			default:
				areOpen = append(areOpen, entered.condition)
				if at.variant != undecidedVariant {
					head = content
				}
			}
		}
		isReached = p.And(isReached, p.Unite(areOpen...))
	}
	if needsDecoding {
		results = append(results, p.parseEncodedString(always, `"`, false, first)...)
	}
	return results
}

// parseEncodedString enumerates the continuations of prefix that are not verbatim.
func (p *jsonParser) parseEncodedString(isReached condition, prefix string, isEscaped bool, at cursor) (results []parse) {
	for _, entered := range p.enterPiece(at) {
		content, isSelected := p.getRest(entered.end), p.And(isReached, entered.condition)
		length, endsEscaped := measureString(content, isEscaped)
		if length >= 0 {
			content = content[:length]
		}
		p.chargeWork((len(prefix) + len(content)) / 8)
		switch end := p.advanceCursor(entered.end, len(content)); {
		case content == "" || hasControlCharacter(content):
		case length < 0:
			results = append(results, p.parseEncodedString(isSelected, prefix+content, endsEscaped, end)...)
		case !isVerbatim(prefix + content):
			results = append(results, p.decodeToken(isSelected, prefix+content, end)...)
		}
	}
	return results
}
