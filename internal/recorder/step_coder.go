package recorder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// requestSearchLength bounds the bytes of a request between two payloads that stepCoder finds in it.
const requestSearchLength = 256

// initialStepCapacity suffices for most encoded steps.
const initialStepCapacity = 128

var errMalformedStep = errors.New("malformed message between the recorder and a server")

// stepCoder encodes or decodes a stepInput or a stepOutput. Both ends are one build, so the format has no version.
// Unlike wire.Decode, it copies no payload: decoded slices alias data or request.
type stepCoder struct {
	isDecoding bool
	data       []byte
	// request is the rest of the step's request. An output holds only the offset of a payload that is part of it.
	request []byte
	err     error
}

func codeInteger[T ~uint8 | ~int | ~int64](c *stepCoder, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendVarint(c.data, int64(*value))
	} else if decoded, length := binary.Varint(c.data); length > 0 {
		*value, c.data = T(decoded), c.data[length:]
	} else {
		c.err = errMalformedStep
	}
}

// codeLength codes a number of elements, each of which takes at least one byte.
func (c *stepCoder) codeLength(length int) int {
	if codeInteger(c, &length); c.isDecoding && (length < 0 || length > len(c.data)) {
		length, c.err = 0, errMalformedStep
	}
	return length
}

func codeList[T any](c *stepCoder, list *[]T, codeElement func(*T)) {
	if length := c.codeLength(len(*list)); c.isDecoding {
		*list = make([]T, length)
	}
	for index := range *list {
		codeElement(&(*list)[index])
	}
}

func (c *stepCoder) codeBytes(value *[]byte) {
	if length := c.codeLength(len(*value)); c.isDecoding {
		*value, c.data = c.data[:length:length], c.data[length:]
	} else {
		c.data = append(c.data, *value...)
	}
}

func (c *stepCoder) codeStrings(values ...*string) {
	for _, value := range values {
		if length := c.codeLength(len(*value)); c.isDecoding {
			*value, c.data = string(c.data[:length]), c.data[length:]
		} else {
			c.data = append(c.data, *value...)
		}
	}
}

func (c *stepCoder) codeInput(input *stepInput) {
	codeInteger(c, &input.Kind)
	codeInteger(c, &input.Task)
	codeInteger(c, &input.Timer)
	codeInteger(c, &input.Now)
	if len(input.pieces) > 0 {
		c.encodePieces(input.Messages[0], input.pieces)
	} else if codeList(c, &input.Messages, c.codeBytes); len(input.Messages) > 0 {
		c.request = input.Messages[0]
	} else if input.Kind == requestStep {
		c.err = errMalformedStep
	}
}

// encodePieces encodes a list of one request, which consists of prefix and pieces.
func (c *stepCoder) encodePieces(prefix []byte, pieces [][]byte) {
	c.codeLength(1)
	length := c.codeLength(wire.Request{Message: prefix, Pieces: pieces}.GetLength())
	c.data = append(slices.Grow(c.data, length), prefix...)
	for _, piece := range pieces {
		c.data = append(c.data, piece...)
	}
	c.request = c.data[len(c.data)-length:]
}

// codeOutput must follow codeInput for the same step.
func (c *stepCoder) codeOutput(output *stepOutput) {
	waitingFlag := 0
	if output.IsWaiting {
		waitingFlag = 1
	}
	codeInteger(c, &waitingFlag)
	output.IsWaiting = waitingFlag != 0
	codeList(c, &output.Actions, func(action *serverAction) {
		codeInteger(c, &action.Kind)
		codeInteger(c, &action.Task)
		codeInteger(c, &action.Timer)
		codeInteger(c, &action.Delay)
		codeList(c, &action.Events, c.codeEvent)
		codeList(c, &action.Requests, func(request *wire.Request) {
			codeInteger(c, &request.Server)
			c.codeBytes(&request.Message)
		})
		c.codeBytes(&action.Message)
	})
}

// findInRequest returns the offset of payload near the start of request, or -1.
func findInRequest(request, payload []byte) int {
	for offset := range min(len(request)-len(payload), requestSearchLength) + 1 {
		if len(payload) == 0 || request[offset] == payload[0] && bytes.HasPrefix(request[offset:], payload) {
			return offset
		}
	}
	return -1
}

func (c *stepCoder) codeEvent(event *diskEvent) {
	codeInteger(c, &event.Op)
	codeInteger(c, &event.Offset)
	codeInteger(c, &event.Length)
	codeInteger(c, &event.Site.Line)
	c.codeStrings(&event.Path, &event.NewPath, &event.Name, &event.Site.Function, &event.Site.File)
	offset, length := -1, len(event.Data)
	if !c.isDecoding && event.Op == trace.Write {
		offset = findInRequest(c.request, event.Data)
	}
	if codeInteger(c, &offset); offset < 0 {
		c.codeBytes(&event.Data)
	} else if codeInteger(c, &length); length < 0 || length > len(c.request)-offset {
		c.err = errMalformedStep
	} else {
		event.Data, c.request = c.request[offset:offset+length], c.request[offset+length:]
	}
}
