package trace

import (
	"slices"
	"strings"
	"testing"
)

func TestMessagesMatchWhateverTheirNumber(t *testing.T) {
	for _, number := range []int32{0, 3, 1 << 30, -5} {
		send, receive := Event{Op: Send, Message: number}, Event{Op: Receive, Message: number}
		sends, err := MatchMessages([]Event{send, {Op: Send, Message: 1}, receive, {Op: Receive, Message: 1}})
		if expected := []int32{None, None, 0, 1}; err != nil || !slices.Equal(sends, expected) {
			t.Errorf("message %d: the sends are %v (%v), expected %v", number, sends, err, expected)
		}
		for expected, events := range map[string][]Event{
			"sent twice": {send, receive, send}, "received twice": {send, receive, receive}, "without an earlier send": {receive, send},
		} {
			if _, err := MatchMessages(events); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("message %d: the error is %v, expected %q", number, err, expected)
			}
		}
	}
}
