// Package wire carries request and response messages between clients and numbered servers.
package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/sdk/payload"
)

// MaximumMessageSize limits one message, in bytes.
const MaximumMessageSize = 1<<30 + 1<<20

// ErrConnectionLost is wrapped by the error of an Exchange in which a server did not answer, as during its restart.
// The response to each such request is nil, and the request may have been executed. The next Exchange reconnects.
var ErrConnectionLost = fmt.Errorf("the connection is lost: %w", syscall.ECONNRESET)

// Handler is a server: it maps a request to its response. An error stops the server. It may retain request.
type Handler func(request []byte) (response []byte, err error)

// Request is a message for the server with the given index.
type Request struct {
	Server  int
	Message []byte
	// Pieces continue Message. Only a PieceNetwork accepts them.
	Pieces [][]byte
}

// GetLength returns the length of the whole message.
func (r Request) GetLength() int {
	length := len(r.Message)
	for _, piece := range r.Pieces {
		length += len(piece)
	}
	return length
}

// JoinPieces returns r without Pieces. A message that had any is a copy in messages, which may be nil.
func (r Request) JoinPieces(messages *payload.Arena) Request {
	if len(r.Pieces) == 0 {
		return r
	}
	message := messages.Allocate(r.GetLength())[:0]
	message = append(message, r.Message...)
	for _, piece := range r.Pieces {
		message = append(message, piece...)
	}
	return Request{Server: r.Server, Message: message}
}

// PieceNetwork is a Network that copies Request.Pieces only when it delivers them, so that waiting requests take no memory.
type PieceNetwork interface {
	Network
	AcceptPieces()
}

// EncodeInPieces is Encode for a request to a PieceNetwork. The request aliases the long byte slices of value.
func EncodeInPieces(server int, value any) (request Request, err error) {
	request.Server = server
	request.Message, request.Pieces, err = codec.MarshalPieces(value)
	return request, err
}

// Network is all that a client may use to communicate or wait, so that a recorder can replace it.
type Network interface {
	// Exchange sends requests, which are for distinct servers, and returns their responses in the same order.
	Exchange(requests []Request) ([][]byte, error)
	Sleep(duration time.Duration)
}

// Encode returns the CBOR message for value.
func Encode(value any) ([]byte, error) { return codec.MarshalMessage(value) }

// Decode is the inverse of Encode. value does not alias message.
func Decode(message []byte, value any) error { return codec.UnmarshalMessage(message, value) }

// DecodeInPlace is Decode, but the byte slices of value may alias message.
func DecodeInPlace(message []byte, value any) error { return codec.UnmarshalInPlace(message, value) }

// DecodeRequest is DecodeInPlace for the Message and the Pieces of request.
func DecodeRequest(request Request, value any) error {
	return codec.UnmarshalPieces(request.Message, request.Pieces, value)
}

func checkMessageSize(size int64) error {
	if size > MaximumMessageSize {
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", size, MaximumMessageSize)
	}
	return nil
}

// WriteMessage writes message after its length.
func WriteMessage(writer io.Writer, message []byte) error {
	if err := checkMessageSize(int64(len(message))); err != nil {
		return err
	}
	buffers := net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(message))), message}
	_, err := buffers.WriteTo(writer)
	return err
}

// ReadMessage is the inverse of WriteMessage. It returns io.EOF if the stream ends between messages.
func ReadMessage(reader io.Reader) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if err := checkMessageSize(size); err != nil {
		return nil, err
	}
	message := make([]byte, size)
	if _, err := io.ReadFull(reader, message); err != nil {
		return nil, fmt.Errorf("read a message of %d bytes: %v", size, err) //nolint:errorlint // A partial message must not match io.EOF.
	}
	return message, nil
}
