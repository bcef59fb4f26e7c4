package protocol

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/task"
)

// TargetError is a deterministic error of the target or of its input, which no retry removes.
type TargetError = step.Failure

// version2TransientPrefix starts the message of a TransientError in version2, which has no Reply.
const version2TransientPrefix = "transient: "

// Launcher prepares processes for submitted code. job.Environment implements it.
type Launcher interface {
	NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd
}

// Client is a connection to one target process. Its methods return a *TargetError for an error that
// the target reports, and another error if the process dies. It is not safe for concurrent use.
type Client struct {
	// Version is the protocol version of the target. OpenTrace sets Declarations.
	Version      int
	Declarations Declarations

	// process is nil after Close, which sets cpuSeconds.
	process    *process.Process
	cpuSeconds float64
	decoder    explore.OutcomeDecoder
}

// StartTarget runs the target at targetPath outside a work unit. The caller must call Close.
func StartTarget(ctx context.Context, launcher Launcher, targetPath string) (*Client, error) {
	return connectClient(process.StartCommand(launcher.NewCommand(ctx, targetPath, Subcommand)))
}

func connectClient(started *process.Process, err error) (*Client, error) {
	if err != nil {
		return nil, fmt.Errorf("start the target: %w", err)
	}
	handshake := started.ReadHandshake(len(formatHandshake(Version)))
	for version := version2; version <= Version; version++ {
		if handshake == formatHandshake(version) {
			return &Client{Version: version, process: started}, nil
		}
	}
	if err := stopTarget(started); handshake == "" {
		return nil, err
	}
	return nil, &TargetError{Message: fmt.Sprintf("the program is not a target for this release: it printed %q, expected %q",
		handshake, formatHandshake(Version))}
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
		return nil, &TargetError{Message: fmt.Sprintf("the target judged %d of %d images", len(encodings), len(states))}
	}
	outcomes := make([]explore.Outcome, len(states))
	for index, data := range encodings {
		var isValid bool
		if outcomes[index], isValid = c.decoder.DecodeOutcome(data); !isValid {
			return nil, &TargetError{Message: fmt.Sprintf("the target's outcome of image %d is not in the format %q", index, explore.OutcomeFormat)}
		}
	}
	return outcomes, nil
}

// GetCoverage returns what the tasks have added in all calls of JudgeImages.
func (c *Client) GetCoverage() ([]task.Coverage, error) {
	return callMethod[[]task.Coverage](c, "GetCoverage", true)
}

// Replay runs the production recovery and the oracle on one whole image, for one cut. A target with its own
// directory uses a temporary one there in place of request.Directory.
func (c *Client) Replay(request ReplayRequest) (ReplayResult, error) {
	if request.Directory == "" || c.GetDirectory() == "" {
		return callMethod[ReplayResult](c, "Replay", request)
	}
	return ReplayInScratch(c.GetDirectory(), func(directory string) (ReplayResult, error) {
		request.Directory = directory
		return callMethod[ReplayResult](c, "Replay", request)
	})
}

// SearchLifecycle restarts the system after representative crashes, uses it and crashes it again.
func (c *Client) SearchLifecycle(request LifecycleRequest) (LifecycleResult, error) {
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

// Close ends the use of the process. It may be called more than once.
func (c *Client) Close() {
	if c.process != nil {
		c.cpuSeconds, c.process = c.process.Release(), nil
	}
}

// GetCPUSeconds returns the processor time of the client's requests. It requires a previous Close.
func (c *Client) GetCPUSeconds() float64 { return c.cpuSeconds }

// exchangeMessages returns the error in the header of the reply, or else decodes its body into destination.
func (c *Client) exchangeMessages(method string, request, destination any) (reported string, err error) {
	if c.process == nil {
		return "", os.ErrClosed
	}
	var reply header
	if c.process.Send(header{ServiceMethod: methodPrefix + method}, request) != nil || c.process.Receive(&reply) != nil {
		return "", stopTarget(c.process)
	}
	if reply.Error != "" {
		destination = nil
	}
	if c.process.Receive(destination) != nil {
		return "", stopTarget(c.process)
	}
	return reply.Error, nil
}

func callMethod[T any](c *Client, method string, request any) (T, error) {
	var reply Reply[T]
	var destination any = &reply
	if c.Version == version2 {
		destination = &reply.Value
	}
	reported, err := c.exchangeMessages(method, request, destination)
	switch message, isTransient := strings.CutPrefix(reported, version2TransientPrefix); {
	case err != nil:
		return reply.Value, err
	case isTransient:
		reply.ErrorCode, reply.ErrorMessage = TransientError, message
	case reported != "":
		reply.ErrorCode, reply.ErrorMessage = DeterministicError, message
	}
	switch reply.ErrorCode {
	case NoError:
		return reply.Value, nil
	case TransientError:
		return reply.Value, errors.New(reply.ErrorMessage)
	default:
		return reply.Value, &TargetError{Message: reply.ErrorMessage, Code: reply.FailureCode}
	}
}

// stopTarget ends a process that has broken the protocol, and describes its exit.
func stopTarget(broken *process.Process) error {
	return fmt.Errorf("the target stopped without a reply %w", broken.Stop())
}
