package render

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"lakemoor.example/crashcut/internal/result/report"
)

const (
	// stepsPerJob is the resolution of one job's share of the bar.
	stepsPerJob = 1000
	// plainInterval is the time between status lines when the output is no terminal.
	plainInterval = 10 * time.Second
)

// IsTerminal reports whether output is a terminal that understands escape sequences.
func IsTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
}

// Progress shows the progress of a fixed number of jobs: a bar on a terminal, and plain lines
// elsewhere. It is safe for concurrent use.
type Progress struct {
	// status is read by the bar's goroutine, which must not take mutex.
	status atomic.Value

	mutex     sync.Mutex
	output    io.Writer
	jobs      []jobProgress
	container *mpb.Progress
	bar       *mpb.Bar
	timer     *time.Timer
	isClosed  bool
}

type jobProgress struct {
	steps                int64
	isFinal, hasFindings bool
}

// StartProgress starts to show the progress of jobCount jobs. The caller must call Close.
func StartProgress(output io.Writer, jobCount int) *Progress {
	p := &Progress{output: output, jobs: make([]jobProgress, jobCount)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refreshDisplay()
	if !IsTerminal(output) {
		p.timer = time.AfterFunc(plainInterval, p.printStatus)
		return p
	}
	p.container = mpb.New(mpb.WithOutput(output), mpb.WithWidth(30))
	// The extra step keeps the bar incomplete until Close.
	p.bar = p.container.AddBar(int64(jobCount)*stepsPerJob+1, mpb.AppendDecorators(
		decor.Any(func(decor.Statistics) string { return fmt.Sprint(p.status.Load(), ", ") }),
		decor.Elapsed(decor.ET_STYLE_GO),
	))
	p.output = p.container
	return p
}

// Update records the latest report of the job with the given index.
func (p *Progress) Update(index int, jobReport report.Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.jobs[index]
	current := jobProgress{stepsPerJob, jobReport.Status.IsFinal(), len(jobReport.Findings) > 0}
	if !current.isFinal {
		current.steps = int64(stepsPerJob * GetFraction(jobReport.GetProgress()))
	}
	p.jobs[index] = current
	finalCount := p.refreshDisplay()
	if p.bar == nil && len(p.jobs) > 1 && current.isFinal && !previous.isFinal {
		fmt.Fprintf(p.output, "[%d/%d] %s: %s\n", finalCount, len(p.jobs), EscapeText(jobReport.Name), DescribeJob(jobReport))
	}
}

// Finish records that the job with the given index has ended without a report.
func (p *Progress) Finish(index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobs[index] = jobProgress{steps: stepsPerJob, isFinal: true}
	p.refreshDisplay()
}

// Write prints whole lines without disturbing the bar. It must not be called after Close.
func (p *Progress) Write(lines []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(lines)
}

// Close removes the bar.
func (p *Progress) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	if p.bar == nil {
		p.timer.Stop()
		return
	}
	p.bar.Abort(true)
	p.container.Wait()
}

// refreshDisplay requires p.mutex.
func (p *Progress) refreshDisplay() (finalCount int) {
	var steps int64
	var failedCount int
	for _, job := range p.jobs {
		steps += job.steps
		if job.isFinal {
			finalCount++
		}
		if job.hasFindings {
			failedCount++
		}
	}
	p.status.Store(fmt.Sprintf("%d of %s finished, %d with findings", finalCount, FormatQuantity(len(p.jobs), "job"), failedCount))
	if p.bar != nil {
		p.bar.SetCurrent(steps)
	}
	return finalCount
}

func (p *Progress) printStatus() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		fmt.Fprintln(p.output, p.status.Load())
		p.timer.Reset(plainInterval)
	}
}
