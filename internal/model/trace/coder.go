package trace

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// coder is a writer, which stores the values that it is given, or a reader, which overwrites them.
// One function per record type thus defines both directions of the format.
type coder interface {
	// codeInteger returns value on a writer, and the stored value on a reader.
	codeInteger(value int64) int64
	codeString(value *string)
	codeBytes(value *[]byte)
	// codeCount is codeInteger for the length of a list whose elements take at least elementSize bytes.
	codeCount(count, elementSize int) int
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// codeDelta codes *value as its difference from base. It never writes to a writer's value.
func codeDelta[T integer](c coder, value *T, base T) {
	if coded := base + T(c.codeInteger(int64(*value-base))); coded != *value {
		*value = coded
	}
}

func codeIntegers[T integer](c coder, values ...*T) {
	for _, value := range values {
		codeDelta(c, value, 0)
	}
}

func codeBool(c coder, value *bool) {
	var number int64
	if *value {
		number = 1
	}
	if c.codeInteger(number) != number {
		*value = !*value
	}
}

// codeList codes the length of *list, and then each element with the one before it.
func codeList[T any](c coder, list *[]T, elementSize int, codeElement func(element, previous *T)) {
	if count := c.codeCount(len(*list), elementSize); count != len(*list) {
		*list = make([]T, count)
	}
	previous := new(T)
	for index := range *list {
		codeElement(&(*list)[index], previous)
		previous = &(*list)[index]
	}
}

// writer appends zigzag varints. A string is written once, and afterwards as its number.
type writer struct {
	data          []byte
	stringNumbers map[string]int64
}

func (w *writer) writeInteger(value int64) { w.data = binary.AppendVarint(w.data, value) }

func (w *writer) writeBytes(value []byte) {
	w.writeInteger(int64(len(value)))
	w.data = append(w.data, value...)
}

func (w *writer) codeInteger(value int64) int64 {
	w.writeInteger(value)
	return value
}

func (w *writer) codeCount(count, _ int) int { return int(w.codeInteger(int64(count))) }

func (w *writer) codeBytes(value *[]byte) { w.writeBytes(*value) }

// codeString writes 0 for the empty string, the negated length and the bytes of a new string, and
// the 1-based number of a repeated one.
func (w *writer) codeString(value *string) {
	if number := w.stringNumbers[*value]; number != 0 || *value == "" {
		w.writeInteger(number)
		return
	}
	if w.stringNumbers == nil {
		w.stringNumbers = map[string]int64{}
	}
	w.stringNumbers[*value] = int64(len(w.stringNumbers) + 1)
	w.writeInteger(-int64(len(*value)))
	w.data = append(w.data, *value...)
}

// reader is the inverse of writer. After the first error it returns only zero values.
type reader struct {
	data    []byte
	strings []string
	err     error
}

var errInvalidInteger = errors.New("an integer is truncated or overflows")

func (r *reader) setError(err error) {
	if r.err == nil {
		r.data, r.err = nil, err
	}
}

func (r *reader) getError() error {
	if r.err != nil {
		return fmt.Errorf("the trace is malformed: %w", r.err)
	}
	return nil
}

func (r *reader) readInteger() int64 {
	value, length := binary.Varint(r.data)
	if length <= 0 {
		r.setError(errInvalidInteger)
		return 0
	}
	r.data = r.data[length:]
	return value
}

// checkLength returns value if it is between 0 and limit, and otherwise fails and returns 0.
func (r *reader) checkLength(name string, value int64, limit int) int {
	if value < 0 || value > int64(limit) {
		r.setError(fmt.Errorf("%s %d is negative or exceeds the limit of %d", name, value, limit))
		return 0
	}
	return int(value)
}

func (r *reader) readLength(name string, limit int) int {
	return r.checkLength(name, r.readInteger(), limit)
}

func (r *reader) removePrefix(length int64) []byte {
	count := r.checkLength("string length", length, len(r.data))
	if count == 0 {
		return nil
	}
	prefix := r.data[:count:count]
	r.data = r.data[count:]
	return prefix
}

func (r *reader) readBytes() []byte { return r.removePrefix(r.readInteger()) }

func (r *reader) codeInteger(int64) int64 { return r.readInteger() }

func (r *reader) codeCount(_, elementSize int) int {
	return r.readLength("list length", min(MaxEventCount, len(r.data)/elementSize))
}

func (r *reader) codeBytes(value *[]byte) { *value = r.readBytes() }

func (r *reader) codeString(value *string) {
	if number := r.readInteger(); number < 0 {
		*value = string(r.removePrefix(-number))
		r.strings = append(r.strings, *value)
	} else if index := r.checkLength("string number", number, len(r.strings)); index > 0 {
		*value = r.strings[index-1]
	}
}
