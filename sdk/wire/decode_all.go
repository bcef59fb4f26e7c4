package wire

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// decodedMessages is a copy of an argument of DecodeAll, with its result.
type decodedMessages struct {
	messages [][]byte
	values   any
}

var lastDecoded atomic.Pointer[decodedMessages]

// DecodeAll applies Decode to each message. Consecutive calls with equal messages, as the ranks of one process make after
// a collective call, share one result, so the caller must not change it.
func DecodeAll[T any](messages [][]byte) ([]T, error) {
	if last := lastDecoded.Load(); last != nil {
		if values, hasType := last.values.([]T); hasType && slices.EqualFunc(last.messages, messages, bytes.Equal) {
			return values, nil
		}
	}
	values, copies := make([]T, len(messages)), make([][]byte, len(messages))
	for index, message := range messages {
		if err := Decode(message, &values[index]); err != nil {
			return nil, err
		}
		copies[index] = bytes.Clone(message)
	}
	lastDecoded.Store(&decodedMessages{copies, values})
	return values, nil
}
