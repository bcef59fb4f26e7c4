package codec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/base/heap"
)

// usualLength suffices for most messages, apart from their strings.
const usualLength = 128

// MarshalMessage is Marshal, and faster for a pointer to a plain struct.
func MarshalMessage(value any) ([]byte, error) {
	pointer := reflect.ValueOf(value)
	l := getLayout(pointer)
	if l == nil {
		return Marshal(value)
	}
	return l.appendValue(heap.AllocateUninitialized(usualLength + l.countPayloadBytes(pointer.Elem()))[:0], pointer.Elem(), nil), nil
}

// UnmarshalMessage is Unmarshal, and faster for the result of MarshalMessage.
func UnmarshalMessage(data []byte, value any) error {
	return unmarshalMessage(data, value, bytes.Clone)
}

// UnmarshalInPlace is UnmarshalMessage, but the byte slices of value may alias data.
func UnmarshalInPlace(data []byte, value any) error {
	return unmarshalMessage(data, value, slices.Clip)
}

// retainFunction returns what a decoded value stores for a slice of its message.
type retainFunction = func([]byte) []byte

func unmarshalMessage(data []byte, value any, retain retainFunction) error {
	pointer := reflect.ValueOf(value)
	if l := getLayout(pointer); l != nil {
		if rest, isDecoded := l.decodeValue(data, pointer.Elem(), retain); isDecoded && len(rest) == 0 {
			return nil
		}
	}
	return Unmarshal(data, value)
}

func appendHead(data []byte, majorType byte, argument uint64) []byte {
	if argument < firstLongArgument {
		return append(data, majorType<<5|byte(argument))
	}
	widthExponent := bits.Len(uint(bits.Len64(argument)-1) / 8)
	width := 1 << widthExponent
	data = append(data, majorType<<5|byte(firstLongArgument+widthExponent))
	return binary.BigEndian.AppendUint64(data, argument<<(64-8*width))[:len(data)+width]
}

// parseHead returns the length 0 unless data starts with the head of an integer, a definite length or a simple value.
func parseHead(data []byte) (majorType byte, argument uint64, length int) {
	if len(data) == 0 {
		return 0, 0, 0
	}
	majorType, argument = data[0]>>5, uint64(data[0]&31)
	if argument < firstLongArgument {
		return majorType, argument, 1
	}
	width := 1 << (argument - firstLongArgument)
	if width > 8 || width >= len(data) || majorType == simpleType {
		return 0, 0, 0
	}
	argument = 0
	for _, digit := range data[1 : 1+width] {
		argument = argument<<8 | uint64(digit)
	}
	return majorType, argument, 1 + width
}

// countPayloadBytes returns an upper bound of the encoded size of the byte slices and strings in value.
func (l *layout) countPayloadBytes(value reflect.Value) (count int) {
	const maxHeadLength = 9
	switch {
	case l.kind == reflect.Pointer && value.IsNil():
	case l.kind == reflect.Pointer:
		return l.element.countPayloadBytes(value.Elem())
	case l.element != nil:
		for index := range value.Len() {
			count += l.element.countPayloadBytes(value.Index(index))
		}
	case l.kind == reflect.Slice || l.kind == reflect.String:
		return value.Len() + min(value.Len(), maxHeadLength)
	}
	for index := range l.fields {
		if field := &l.fields[index]; field.kind > reflect.Uint && field.zero == nil {
			count += field.countPayloadBytes(value.Field(field.index))
		}
	}
	return count
}

// appendValue moves all but the end of the encoding to pieces, unless that is nil.
func (l *layout) appendValue(data []byte, value reflect.Value, pieces *[][]byte) []byte {
	switch {
	case l.kind == reflect.Uint:
		return appendHead(data, unsignedType, value.Uint())
	case l.kind == reflect.Int && value.Int() < 0:
		return appendHead(data, negativeType, uint64(^value.Int()))
	case l.kind == reflect.Int:
		return appendHead(data, unsignedType, uint64(value.Int()))
	case l.kind == reflect.Bool && value.Bool():
		return appendHead(data, simpleType, trueValue)
	case l.kind == reflect.Bool:
		return appendHead(data, simpleType, falseValue)
	case l.kind == reflect.String:
		return append(appendHead(data, textType, uint64(value.Len())), value.String()...)
	case l.zero != nil && value.IsZero():
		return append(data, l.zero...)
	case l.kind == reflect.Struct:
		data = append(data, l.head...)
		for index := range l.fields {
			field := &l.fields[index]
			data = field.appendValue(append(data, field.key...), value.Field(field.index), pieces)
		}
		return data
	case l.kind != reflect.Array && value.IsNil():
		return appendHead(data, simpleType, nullValue)
	case l.kind == reflect.Pointer:
		return l.element.appendValue(data, value.Elem(), pieces)
	case l.element == nil && pieces != nil && value.Len() >= minimumPieceLength:
		data = appendHead(data, bytesType, uint64(value.Len()))
		*pieces = append(*pieces, slices.Clip(data), value.Bytes())
		return data[len(data):]
	case l.element == nil:
		return append(appendHead(data, bytesType, uint64(value.Len())), value.Bytes()...)
	}
	data = appendHead(data, arrayType, uint64(value.Len()))
	for index := range value.Len() {
		data = l.element.appendValue(data, value.Index(index), pieces)
	}
	return data
}

// decodeValue is the inverse of appendValue.
func (l *layout) decodeValue(data []byte, value reflect.Value, retain retainFunction) (rest []byte, isDecoded bool) {
	if l.zero != nil && bytes.HasPrefix(data, l.zero) {
		value.SetZero()
		return data[len(l.zero):], true
	}
	if l.kind == reflect.Struct {
		data, isDecoded = bytes.CutPrefix(data, l.head)
		for index := range l.fields {
			field := &l.fields[index]
			if !isDecoded || len(field.key) > 0 && !bytes.HasPrefix(data, field.key) {
				return nil, false
			}
			data, isDecoded = field.decodeValue(data[len(field.key):], value.Field(field.index), retain)
		}
		return data, isDecoded
	}
	majorType, argument, length := parseHead(data)
	if l.kind == reflect.Pointer && (majorType != simpleType || argument != nullValue) {
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		return l.element.decodeValue(data, value.Elem(), retain)
	}
	switch data = data[length:]; {
	case length == 0:
		return nil, false
	case majorType <= negativeType || majorType == simpleType:
		return data, l.setScalar(value, majorType, argument)
	case argument > uint64(len(data)):
		return nil, false
	case majorType == textType && l.kind == reflect.String:
		value.SetString(string(data[:argument]))
	case majorType == bytesType && l.kind == reflect.Slice && l.element == nil:
		value.SetBytes(retain(data[:argument]))
	case majorType == arrayType && l.element != nil && argument > 0:
		return l.decodeElements(data, value, int(argument), retain)
	default:
		return nil, false
	}
	return data[argument:], true
}

func (l *layout) decodeElements(data []byte, value reflect.Value, count int, retain retainFunction) (rest []byte, isDecoded bool) {
	if value.SetZero(); l.kind == reflect.Slice {
		value.Grow(count)
		value.SetLen(count)
	} else if count != value.Len() {
		return nil, false
	}
	for index := range count {
		if data, isDecoded = l.element.decodeValue(data, value.Index(index), retain); !isDecoded {
			break
		}
	}
	return data, isDecoded
}

// setScalar reports whether value can hold an item that consists of its head.
func (l *layout) setScalar(value reflect.Value, majorType byte, argument uint64) bool {
	switch {
	case l.kind == reflect.Uint && majorType == unsignedType && !value.OverflowUint(argument):
		value.SetUint(argument)
	case l.kind == reflect.Int && majorType <= negativeType && int64(argument) >= 0 && !value.OverflowInt(int64(argument)):
		value.SetInt(int64(argument) ^ -int64(majorType))
	case l.kind == reflect.Bool && majorType == simpleType && (argument == falseValue || argument == trueValue):
		value.SetBool(argument == trueValue)
	case (l.kind == reflect.Slice || l.kind == reflect.Pointer) && majorType == simpleType && argument == nullValue:
		value.SetZero()
	default:
		return false
	}
	return true
}
