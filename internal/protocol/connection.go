package protocol

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"net/rpc"
	"syscall"
)

// connection makes one net/rpc call at a time, on the caller's thread. With rpc.Client a reply wakes up
// two or three threads in turn, and each waits for a core on a busy machine; see journal/night-speed.md.
type connection struct {
	output  *bufio.Writer
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newConnection(replies io.Reader, requests io.Writer) *connection {
	output := bufio.NewWriter(requests)
	return &connection{output: output, encoder: gob.NewEncoder(output), decoder: gob.NewDecoder(replies)}
}

// callMethod returns an rpc.ServerError if the method fails. After any other error, c is unusable.
func (c *connection) callMethod(method string, request, reply any) error {
	if err := errors.Join(c.encoder.Encode(rpc.Request{ServiceMethod: method}), c.encoder.Encode(request), c.output.Flush()); err != nil {
		return err
	}
	var response rpc.Response
	if err := c.decoder.Decode(&response); err != nil {
		return err
	}
	if response.Error == "" {
		return c.decoder.Decode(reply)
	}
	if err := c.decoder.Decode(new(struct{})); err != nil { // An empty body follows the error.
		return err
	}
	return rpc.ServerError(response.Error)
}

// setBlocking makes reads of pipe, which is an *os.File, wait in the kernel instead of in Go's poller.
func setBlocking(pipe io.Reader) error {
	raw, err := pipe.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var setErr error
	err = raw.Control(func(descriptor uintptr) { setErr = syscall.SetNonblock(int(descriptor), false) })
	return errors.Join(err, setErr)
}
