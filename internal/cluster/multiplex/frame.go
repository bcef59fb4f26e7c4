// Package multiplex carries small concurrent POST requests over one upgraded connection. A request and a response are
// each one frame and at most one write, which costs the leader a fraction of HTTP/2; see journal/scheduling.md.
package multiplex

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// Path is where a client asks for the upgrade to protocolName.
	Path         = "/v1/multiplex"
	protocolName = "crashcut-multiplex"
	// maximumRequestBytes keeps one request from delaying the others. Larger ones use HTTP/2.
	maximumRequestBytes = 256 << 10
	// maximumCallCount bounds the requests of one connection that are being served.
	maximumCallCount = 256
	bufferBytes      = 16 << 10
)

// frameHeader precedes the path, the content type and the body of a frame, in little-endian order.
type frameHeader struct {
	CallID, BodyLength                    uint32
	Status, PathLength, ContentTypeLength uint16
}

// frame is a request or a response. A request without a path cancels the call.
type frame struct {
	callID            uint32
	status            int
	path, contentType string
	body              []byte
}

func readFrame(reader io.Reader, maximumBodyBytes uint32) (frame, error) {
	var header frameHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return frame{}, err
	}
	if header.BodyLength > maximumBodyBytes {
		return frame{}, fmt.Errorf("a frame has %d bytes, limit is %d", header.BodyLength, maximumBodyBytes)
	}
	bodyOffset := int(header.PathLength) + int(header.ContentTypeLength)
	data := make([]byte, bodyOffset+int(header.BodyLength))
	_, err := io.ReadFull(reader, data)
	return frame{
		callID: header.CallID, status: int(header.Status), path: string(data[:header.PathLength]),
		contentType: string(data[header.PathLength:bodyOffset]), body: data[bodyOffset:],
	}, err
}

// writeFrames sends the frames of queue until ctx ends or a write fails.
func writeFrames(ctx context.Context, connection io.Writer, queue <-chan frame) error {
	writer := bufio.NewWriterSize(connection, bufferBytes)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case f := <-queue:
			header := frameHeader{f.callID, uint32(len(f.body)), uint16(f.status), uint16(len(f.path)), uint16(len(f.contentType))}
			// Flush returns the first error.
			_ = binary.Write(writer, binary.LittleEndian, header)
			_, _ = writer.WriteString(f.path + f.contentType)
			_, _ = writer.Write(f.body)
		}
		if len(queue) > 0 {
			continue
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}
