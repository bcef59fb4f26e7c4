package record

import (
	"errors"
	"fmt"
	"time"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// errStopped unwinds a rank after the recording has ended with another error.
var errStopped = errors.New("the recording has stopped")

// tracedRank is a Rank that runs as a coroutine of a recorder.
type tracedRank struct {
	recorder *recorder
	index    int
	process  int32
	// openCalls is the stack of the calls that have begun and not ended.
	openCalls []int32

	next   func() (struct{}, bool)
	yield  func(struct{}) bool
	result error
	// hasReturned is whether result is set.
	hasReturned bool
}

// resumeExecution runs the rank until it waits again or returns. The recorder's goroutine calls it.
func (t *tracedRank) resumeExecution() error {
	if _, isWaiting := t.next(); isWaiting {
		return t.locateError(t.recorder.checkLimits())
	}
	t.hasReturned = true
	if t.result == nil && len(t.openCalls) > 0 {
		return t.locateError(errors.New("the rank exited inside a call"))
	}
	if t.result != nil && len(t.recorder.ranks) > 1 {
		return fmt.Errorf("%w (rank %d)", t.result, t.index)
	}
	return t.result
}

// suspendExecution waits for the next resume.
func (t *tracedRank) suspendExecution() error {
	if !t.yield(struct{}{}) {
		return errStopped
	}
	return nil
}

// locateError prefixes err with the source line of the rank's outermost open call, if there is one.
func (t *tracedRank) locateError(err error) error {
	if err == nil || len(t.openCalls) == 0 {
		return err
	}
	recorded := &t.recorder.trace
	site := recorded.Sites[recorded.Calls[t.openCalls[0]].Site]
	return fmt.Errorf("%s:%d: %w", site.File, site.Line, err)
}

func (t *tracedRank) getCurrentCall() int32 {
	if len(t.openCalls) == 0 {
		return trace.None
	}
	return t.openCalls[len(t.openCalls)-1]
}

func (t *tracedRank) GetIndex() int { return t.index }
func (t *tracedRank) GetCount() int { return len(t.recorder.ranks) }

func (t *tracedRank) Exchange(requests []wire.Request) ([][]byte, error) {
	r, call := t.recorder, t.getCurrentCall()
	responses, pendingCount := make([][]byte, len(requests)), len(requests)
	for index, request := range requests {
		if request.Server < 0 || request.Server >= len(r.endpoints) || len(request.Message) == 0 {
			return nil, fmt.Errorf("request of %d bytes to server %d, expected at least 1 byte and a server below %d", len(request.Message), request.Server, len(r.endpoints))
		}
		t.sendRequest(request, call, func(response []byte) error {
			responses[index] = response
			if pendingCount--; pendingCount > 0 {
				return nil
			}
			return t.resumeExecution()
		})
	}
	if pendingCount == 0 {
		return nil, nil
	}
	return responses, t.suspendExecution()
}

// sendRequest schedules the delivery of a request and then that of its response.
func (t *tracedRank) sendRequest(request wire.Request, call int32, receiveResponse func([]byte) error) {
	r, server := t.recorder, int32(request.Server)
	requestMessage := r.addSend(t.process, call)
	r.clock.scheduleDelivery(len(request.Message), func() error {
		r.addReceive(server, call, requestMessage)
		response, err := r.callServer(request.Server, call, request.Message)
		if err != nil {
			return t.locateError(err)
		}
		responseMessage := r.addSend(server, call)
		r.clock.scheduleDelivery(len(response), func() error {
			r.addReceive(t.process, call, responseMessage)
			return receiveResponse(response)
		})
		return nil
	})
}

func (t *tracedRank) Sleep(duration time.Duration) {
	t.recorder.clock.scheduleAfter(duration, t.resumeExecution)
	_ = t.suspendExecution() // The next Exchange returns errStopped as well.
}

func (t *tracedRank) BeginCall(name string, site Site) {
	r := t.recorder
	index := int32(len(r.trace.Calls))
	r.trace.Calls = append(r.trace.Calls, Call{
		Name: name, Rank: int32(t.index), Parent: t.getCurrentCall(), Site: r.getSiteIndex(site),
		Begin: r.addEvent(trace.Event{Op: trace.CallBegin, Process: t.process, Call: index}),
	})
	t.openCalls = append(t.openCalls, index)
}

func (t *tracedRank) EndCall(details Call, isSuccessful bool) {
	r, index := t.recorder, t.getCurrentCall()
	if index == trace.None {
		panic("record: EndCall without BeginCall")
	}
	t.openCalls = t.openCalls[:len(t.openCalls)-1]
	begun := r.trace.Calls[index]
	details.Name, details.Rank, details.Parent, details.Site, details.Begin = begun.Name, begun.Rank, begun.Parent, begun.Site, begun.Begin
	details.End = r.addEvent(trace.Event{Op: trace.CallEnd, Process: t.process, Call: index})
	r.trace.Calls[index] = details
	if !isSuccessful {
		r.failedCalls[index] = true
	}
}

func (t *tracedRank) Mark(label string) {
	t.recorder.addEvent(trace.Event{Op: trace.Mark, Process: t.process, Call: t.getCurrentCall(), Name: label})
	// Returning to the recorder lets it enforce its limits on a loop that only marks.
	t.Sleep(0)
}
