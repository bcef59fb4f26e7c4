package input

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"lakemoor.example/crashcut/internal/base/crashdump"
	"lakemoor.example/crashcut/internal/base/recordbatch"
	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/internal/job/recording"
)

// RecorderPool records workloads with a trusted target, and reuses its processes. It is safe for concurrent use.
type RecorderPool struct {
	Target Target
	Disks  recording.Disks
	// Messages receives what each script prints, in one write.
	Messages io.Writer

	mutex sync.Mutex
	idle  []*recorderProcess
}

type recorderProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// Record runs a workload and writes its trace to outputPath. All calls must have the same ctx.
func (p *RecorderPool) Record(ctx context.Context, source Source, outputPath string) error {
	output, err := p.runRecorder(ctx, source, outputPath)
	output = crashdump.Summarize(strings.TrimSpace(output))
	switch exitErr, hasRun := errors.AsType[*exec.ExitError](err); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case hasRun && output != "" && exitErr.Exited():
		return NameScript(source.Path, recording.TrimProgramName(output))
	case err != nil:
		return fmt.Errorf("%s: the target %s did not record it: %w %s", source.Path, p.Target.Path, err, output)
	case output != "":
		fmt.Fprintln(p.Messages, terminal.EscapeLines(output))
	}
	if err := p.Target.RequireTrace(outputPath); err != nil {
		return NameFile(source.Path, err)
	}
	return nil
}

// runRecorder returns what a process has printed until its acknowledgement or its exit.
func (p *RecorderPool) runRecorder(ctx context.Context, source Source, outputPath string) (string, error) {
	process, err := p.sendRequest(ctx, source, outputPath)
	if err != nil {
		return "", err
	}
	for output := new(strings.Builder); ; {
		line, err := process.output.ReadString('\n')
		line, isAcknowledged := strings.CutSuffix(line, recordbatch.Acknowledgement)
		output.WriteString(line)
		if err != nil {
			return output.String(), process.command.Wait()
		}
		if isAcknowledged {
			p.mutex.Lock()
			p.idle = append(p.idle, process)
			p.mutex.Unlock()
			return output.String(), nil
		}
	}
}

func (p *RecorderPool) takeIdleProcess() (process *recorderProcess) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) > 0 {
		process, p.idle = p.idle[0], p.idle[1:]
	}
	return process
}

func (p *RecorderPool) sendRequest(ctx context.Context, source Source, outputPath string) (*recorderProcess, error) {
	if process := p.takeIdleProcess(); process != nil {
		request := recordbatch.Request{ScriptPath: []byte(source.Path), OutputPath: []byte(outputPath), Seed: source.Seed}
		_ = json.NewEncoder(process.input).Encode(request) // The output of a process that has died ends.
		return process, nil
	}
	command := p.Target.NewRecordCommand(ctx, p.Disks, source.Seed, outputPath, protectPath(source.Path))
	command.Env = append(command.Environ(), recordbatch.Variable+"=1")
	// A terminal's interrupt reaches only this process, which then ends ctx.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	return &recorderProcess{command, input, bufio.NewReader(output)}, command.Start()
}

// Close ends the idle processes, and waits for them.
func (p *RecorderPool) Close() {
	for _, process := range p.idle {
		_ = process.input.Close() // The process has written all its traces.
	}
	for _, process := range p.idle {
		_ = process.command.Wait()
	}
	p.idle = nil
}
