package trace

import "fmt"

// EventError reports an invalid event.
type EventError struct {
	// Index refers to Trace.Setup if IsSetup, and otherwise to Trace.Events.
	Index   int
	IsSetup bool
	Err     error
}

func (e *EventError) Error() string {
	if e.IsSetup {
		return fmt.Sprintf("setup event %d: %v", e.Index, e.Err)
	}
	return fmt.Sprintf("event %d: %v", e.Index, e.Err)
}

func (e *EventError) Unwrap() error { return e.Err }

// MatchMessages returns, for each event, the index of the Send that it receives, or None.
func MatchMessages(events []Event) ([]int32, error) {
	// A message's state is unsent, received, or one more than the index of its Send.
	const unsent, received = 0, -1
	sends := make([]int32, len(events))
	// The recorder and the parser number messages from 0, but the format permits any number.
	denseStates, sparseStates := make([]int32, len(events)), map[int32]*int32{}
	for index := range events {
		event := &events[index]
		sends[index] = None
		if event.Op != Send && event.Op != Receive {
			continue
		}
		var state *int32
		if uint(event.Message) < uint(len(denseStates)) {
			state = &denseStates[event.Message]
		} else if state = sparseStates[event.Message]; state == nil {
			state = new(int32)
			sparseStates[event.Message] = state
		}
		var problem string
		switch {
		case event.Op == Send && *state != unsent:
			problem = "is sent twice"
		case event.Op == Send:
			*state = int32(index) + 1
		case *state == unsent:
			problem = "is received without an earlier send: it is unmatched or cyclic"
		case *state == received:
			problem = "is received twice"
		default:
			sends[index], *state = *state-1, received
		}
		if problem != "" {
			return nil, &EventError{Index: index, Err: fmt.Errorf("message %d %s", event.Message, problem)}
		}
	}
	return sends, nil
}
