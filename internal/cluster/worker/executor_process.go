package worker

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// A unit decodes traces and the replies of targets, which can expand to any size. So each slot has an executor: a child
// process with the worker's program, which the worker kills at the unit's limits. The executor starts the sandboxes, and asks
// the worker for blobs and table entries. Each message is a messageKind and an encoded body, and has one reply.

type messageKind int

const (
	executeMessage  messageKind = iota // The body is an executorTask. The reply, of the same kind, ends the unit.
	acquireMessage                     // The body is a digest.Hash.
	appendMessage                      // The body is the next part of a blob.
	putMessage                         // It ends that blob.
	exchangeMessage                    // The body is a job.TableRequest.
)

// blobPartBytes keeps the transfer of an output from doubling the executor's memory.
const blobPartBytes = 1 << 20

// executorConfig is the body of the first message, which has no reply.
type executorConfig struct {
	ScratchRoot, BlobDirectory string
	Sandbox                    sandbox.Limits
	Timeout                    time.Duration
}

type executorTask struct {
	Spec job.Spec
	Unit job.Unit
}

// executorReply has the fields of every kind of reply.
type executorReply struct {
	Result *job.Result  `cbor:",omitempty"`
	Path   string       `cbor:",omitempty"`
	Hash   digest.Hash  `cbor:",omitzero"`
	Values [][]byte     `cbor:",omitempty"`
	Error  *remoteError `cbor:",omitempty"`
}

// distinguishedErrors are those for which a remoteError keeps errors.Is.
var distinguishedErrors = []error{
	execution.ErrEnvironment, execution.ErrTimeout, job.ErrScratchFull, job.ErrMissingProgram,
	blobstore.ErrNotFound, blobstore.ErrDiskFull, blobstore.ErrUnavailable,
}

// remoteError is an error of the other process.
type remoteError struct {
	Message string
	// Causes has indexes in distinguishedErrors.
	Causes []int
}

func newRemoteError(err error) *remoteError {
	if err == nil {
		return nil
	}
	remote := &remoteError{Message: job.TruncateText(err.Error())}
	for index, cause := range distinguishedErrors {
		if errors.Is(err, cause) {
			remote.Causes = append(remote.Causes, index)
		}
	}
	return remote
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Unwrap() (causes []error) {
	for _, index := range e.Causes {
		causes = append(causes, distinguishedErrors[index])
	}
	return causes
}

func (r executorReply) getError() error {
	if r.Error == nil {
		return nil
	}
	return r.Error
}

func receiveMessage(receive func(any) error) (kind messageKind, body []byte, err error) {
	if err = receive(&kind); err == nil {
		err = receive(&body)
	}
	return kind, body, err
}

// workerConnection is the executor's end of the messages.
type workerConnection struct {
	// mutex is held from a request to its reply, and between units.
	mutex   sync.Mutex
	writer  *bufio.Writer
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// exchangeMessages requires c.mutex. It sends a message, and decodes the next one that arrives into received.
func (c *workerConnection) exchangeMessages(kind messageKind, sent, received any) error {
	if err := errors.Join(c.encoder.Encode(kind), c.encoder.Encode(codec.MustMarshal(sent)), c.writer.Flush()); err != nil {
		return err
	}
	return c.receiveBody(received)
}

func (c *workerConnection) receiveBody(received any) error {
	_, body, err := receiveMessage(c.decoder.Decode)
	if err != nil {
		return err
	}
	return codec.Unmarshal(body, received)
}

// unitConnection is the execution.Blobs and the job.Table of one unit.
type unitConnection struct {
	*workerConnection
	// hasEnded keeps a goroutine that outlives its unit from using the next one's blobs and table.
	hasEnded bool
}

// callWorker requires c.mutex.
func (c *unitConnection) callWorker(kind messageKind, request any) (reply executorReply, err error) {
	if c.hasEnded {
		return reply, context.Canceled
	}
	err = c.exchangeMessages(kind, request, &reply)
	return reply, errors.Join(err, reply.getError())
}

// Acquire implements execution.Blobs. The worker releases the blob at the end of the unit.
func (c *unitConnection) Acquire(_ context.Context, hash digest.Hash) (path string, release func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reply, err := c.callWorker(acquireMessage, hash)
	return reply.Path, func() {}, err
}

// Put implements execution.Blobs.
func (c *unitConnection) Put(_ context.Context, data []byte) (digest.Hash, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for part := range slices.Chunk(data, blobPartBytes) {
		if _, err := c.callWorker(appendMessage, part); err != nil {
			return digest.Hash{}, err
		}
	}
	reply, err := c.callWorker(putMessage, nil)
	return reply.Hash, err
}

// Exchange implements job.Table.
func (c *unitConnection) Exchange(_ context.Context, request job.TableRequest) [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reply, err := c.callWorker(exchangeMessage, request); err == nil && len(reply.Values) == len(request.Keys) {
		return reply.Values
	}
	return make([][]byte, len(request.Keys))
}

// ServeExecutor is the main function of an executor. It returns at the end of its standard input.
func ServeExecutor(executor job.Executor) error {
	writer := bufio.NewWriter(os.Stdout)
	connection := &workerConnection{writer: writer, encoder: gob.NewEncoder(writer), decoder: gob.NewDecoder(os.Stdin)}
	var config executorConfig
	if err := connection.receiveBody(&config); err != nil {
		return err
	}
	// When the machine runs out of memory, the kernel kills units before the worker.
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0); err != nil {
		return err
	}
	runtime.GOMAXPROCS(2) // The second processor collects garbage and watches the unit's limits.
	debug.SetMemoryLimit(getExecutorMemoryLimit(config.Sandbox) / 4 * 3)
	process.SetOwnTimerSlack()
	runner := execution.Runner{Executor: executor, ScratchRoot: config.ScratchRoot, Sandbox: &config.Sandbox, Timeout: config.Timeout}
	runner.SharedRoot = filepath.Dir(config.ScratchRoot)
	runner.Processes = process.NewPool(config.ScratchRoot, runner.Sandbox, 1)
	defer runner.Processes.Close()
	var task executorTask
	_ = runner.Processes.PrepareSandboxes(config.BlobDirectory) // A unit starts the sandboxes that it lacks.
	err := connection.receiveBody(&task)
	for err == nil {
		unit := &unitConnection{workerConnection: connection}
		runner.Blobs, runner.Table = unit, unit
		result, unitError := runner.Execute(context.Background(), task.Spec, task.Unit)
		connection.mutex.Lock()
		unit.hasEnded, task = true, executorTask{}
		err = connection.exchangeMessages(executeMessage, executorReply{Result: &result, Error: newRemoteError(unitError)}, &task)
		connection.mutex.Unlock()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
