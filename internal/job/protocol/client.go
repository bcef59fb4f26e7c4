package protocol

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// TargetError is a deterministic error of the target or of its input, which no retry removes.
type TargetError struct{ Message string }

func (e *TargetError) Error() string { return e.Message }

// version2TransientPrefix starts the message of a TransientError in version2, which has no Reply.
const version2TransientPrefix = "transient: "

// exitTimeout is how long Close waits before it kills the process.
const exitTimeout = time.Second

// timerSlack is how late the kernel may end a sleep in a target. After each request, Go's monitor thread
// would otherwise wake up 50 times at intervals of 20 µs; see journal/night-speed.md.
const timerSlack = 2 * time.Millisecond

// Launcher prepares processes for submitted code. job.Environment implements it.
type Launcher interface {
	NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd
}

// stream joins the two pipes of a connection. Closing it closes the writer.
type stream struct {
	io.Reader
	io.WriteCloser
}

// Client is a connection to one target process. Its methods return a *TargetError for an error that
// the target reports, and another error if the process dies. It is not safe for concurrent use.
type Client struct {
	// Version is the protocol version of the target. OpenTrace sets Declarations.
	Version      int
	Declarations Declarations

	command    *exec.Cmd
	input      io.Closer
	connection *rpc.Client
	stderr     prefixBuffer
	decoder    explore.OutcomeDecoder
}

// StartTarget runs the target at targetPath. The caller must call Close.
func StartTarget(ctx context.Context, launcher Launcher, targetPath string) (*Client, error) {
	client := &Client{command: launcher.NewCommand(ctx, targetPath, Subcommand)}
	client.command.Stderr = &client.stderr
	// A target uses one core. Go would first start, and then stop, a processor for each of the others.
	client.command.Env = append(client.command.Environ(), "GOMAXPROCS=1")
	client.command.WaitDelay = exitTimeout
	input, err := client.command.StdinPipe()
	if err != nil {
		return nil, err
	}
	client.input = input
	output, err := client.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := startWithTimerSlack(client.command); err != nil {
		return nil, fmt.Errorf("start the target: %w", err)
	}
	handshake := make([]byte, len(formatHandshake(Version)))
	length, _ := io.ReadFull(output, handshake)
	for version := version2; version <= Version; version++ {
		if string(handshake) == formatHandshake(version) {
			client.Version = version
		}
	}
	if client.Version == 0 {
		client.Close()
		if length == 0 {
			return nil, client.describeExit()
		}
		return nil, &TargetError{fmt.Sprintf("the program is not a target for this release: it printed %q, expected %q",
			handshake[:length], formatHandshake(Version))}
	}
	client.connection = rpc.NewClient(stream{output, input})
	return client, nil
}

// startWithTimerSlack starts command with timerSlack, which a process inherits from the thread that creates it.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure leaves the default slack, which only costs time.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the thread's default.
	return command.Start()
}

// Explore runs the class engine.
func (c *Client) Explore(options explore.Options) (explore.ExportedResult, error) {
	return callMethod[explore.ExportedResult](c, "Explore", options)
}

// JudgeImages recovers the image of each state in memory and judges it against all cuts.
func (c *Client) JudgeImages(states []persistence.Set) ([]explore.Outcome, error) {
	encodings, err := callMethod[[][]byte](c, "JudgeImages", states)
	if err != nil {
		return nil, err
	}
	if len(encodings) != len(states) {
		return nil, &TargetError{fmt.Sprintf("the target judged %d of %d images", len(encodings), len(states))}
	}
	outcomes := make([]explore.Outcome, len(states))
	for index, data := range encodings {
		var isValid bool
		if outcomes[index], isValid = c.decoder.DecodeOutcome(data); !isValid {
			return nil, &TargetError{fmt.Sprintf("the target's outcome of image %d is not in the format %q", index, explore.OutcomeFormat)}
		}
	}
	return outcomes, nil
}

// GetCoverage returns what the tasks have added in all calls of JudgeImages.
func (c *Client) GetCoverage() ([]task.Coverage, error) {
	if c.Version == version2 {
		return nil, nil
	}
	return callMethod[[]task.Coverage](c, "GetCoverage", true)
}

// Replay runs the production recovery and the oracle on one whole image, for one cut.
func (c *Client) Replay(request ReplayRequest) (ReplayResult, error) {
	return callMethod[ReplayResult](c, "Replay", request)
}

// SearchLifecycle restarts the system after representative crashes, uses it and crashes it again. A target of version 2 cannot.
func (c *Client) SearchLifecycle(request LifecycleRequest) (LifecycleResult, error) {
	if c.Version == version2 {
		return LifecycleResult{}, nil
	}
	return callMethod[LifecycleResult](c, "SearchLifecycle", request)
}

// ReplayInScratch passes replay an empty directory below scratchDirectory, and then removes it.
func ReplayInScratch(scratchDirectory string, replay func(directory string) (ReplayResult, error)) (ReplayResult, error) {
	directory, err := os.MkdirTemp(scratchDirectory, "witness")
	if err != nil {
		return ReplayResult{}, err
	}
	defer os.RemoveAll(directory)
	return replay(directory)
}

// Close ends the process. It may be called more than once.
func (c *Client) Close() {
	if c.command.ProcessState == nil {
		_ = c.input.Close() // A target exits at the end of its input.
		defer time.AfterFunc(exitTimeout, func() { _ = c.command.Process.Kill() }).Stop()
		_ = c.command.Wait() // The exit status stays in ProcessState.
	}
}

// GetCPUSeconds returns the processor time that the process used. It requires a previous Close.
func (c *Client) GetCPUSeconds() float64 {
	return (c.command.ProcessState.UserTime() + c.command.ProcessState.SystemTime()).Seconds()
}

func callMethod[T any](c *Client, method string, request any) (T, error) {
	var reply Reply[T]
	var destination any = &reply
	if c.Version == version2 {
		destination = &reply.Value
	}
	err := c.connection.Call(serviceName+"."+method, request, destination)
	if reported, isReported := errors.AsType[rpc.ServerError](err); isReported {
		reply.ErrorCode, reply.ErrorMessage = DeterministicError, string(reported)
		if message, isTransient := strings.CutPrefix(reply.ErrorMessage, version2TransientPrefix); isTransient {
			reply.ErrorCode, reply.ErrorMessage = TransientError, message
		}
	} else if err != nil {
		c.Close()
		return reply.Value, c.describeExit()
	}
	switch reply.ErrorCode {
	case NoError:
		return reply.Value, nil
	case TransientError:
		return reply.Value, errors.New(reply.ErrorMessage)
	default:
		return reply.Value, &TargetError{reply.ErrorMessage}
	}
}

func (c *Client) describeExit() error {
	return fmt.Errorf("the target stopped without a reply (%v): %s", c.command.ProcessState, strings.TrimSpace(string(c.stderr)))
}

// prefixBuffer keeps the first stderrLimit bytes written to it.
type prefixBuffer []byte

const stderrLimit = 1024

func (b *prefixBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data[:min(len(data), stderrLimit-len(*b))]...)
	return len(data), nil
}
