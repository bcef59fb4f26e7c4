package history

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"
)

// The values of Execution.Outcome that the checks tell apart.
const (
	committedOutcome = "committed"
	// duplicateOutcome also ends the execution whose commit succeeded but whose reply was lost.
	duplicateOutcome = "duplicate"
)

// AddWorkerLog adds the executions in the log of a worker that ran with --verbose.
func (h *History) AddWorkerLog(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var worker string
	var indexesByUnit map[string]int
	for line := range strings.Lines(string(content)) {
		var record struct {
			Time        time.Time `json:"time"`
			Message     string    `json:"msg"`
			Name        string    `json:"name"`
			Unit        string    `json:"unit"`
			RequestedAt time.Time `json:"requested_at"`
			Outcome     string    `json:"outcome"`
			Kind        string    `json:"kind"`
			Seconds     float64   `json:"seconds"`
		}
		if json.Unmarshal([]byte(line), &record) != nil {
			continue // A fatal error is plain text.
		}
		index, isRunning := indexesByUnit[record.Unit]
		switch {
		case record.Message == "worker started":
			worker, indexesByUnit = record.Name, map[string]int{}
		case worker == "":
		case record.Message == "unit granted" && !isRunning:
			indexesByUnit[record.Unit] = len(h.Executions)
			h.Executions = append(h.Executions,
				Execution{Interval: Interval{Start: record.Time}, Worker: worker, Unit: record.Unit, RequestedAt: record.RequestedAt})
		case record.Message == "unit ended" && isRunning:
			execution := &h.Executions[index]
			execution.End, execution.Outcome, execution.Kind, execution.Seconds = record.Time, record.Outcome, record.Kind, record.Seconds
			delete(indexesByUnit, record.Unit)
		}
	}
	if worker == "" {
		return fmt.Errorf("%s is not the log of a worker", path)
	}
	return nil
}

// AddFaultLog adds the faults in a file that has one Fault per line, in JSON.
func (h *History) AddFaultLog(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var fault Fault
		if err := decoder.Decode(&fault); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		h.Faults = append(h.Faults, fault)
	}
	return nil
}

// GetCommitTimes returns, for each unit, the first time at which a worker knew it to be committed.
func (h *History) GetCommitTimes() map[string]time.Time {
	times, interruptions := map[string]time.Time{}, h.groupInterruptions()
	for _, execution := range h.Executions {
		// The result for a cancelled job is discarded too, and its unit runs again after the resumption.
		if execution.Outcome == duplicateOutcome && mayBeCancelled(interruptions[getJobID(execution.Unit)], execution.Interval) {
			continue
		}
		if known, isKnown := times[execution.Unit]; execution.hasDelivered() && (!isKnown || execution.End.Before(known)) {
			times[execution.Unit] = execution.End
		}
	}
	return times
}

// hasDelivered reports whether the leader has answered the execution's result.
func (e Execution) hasDelivered() bool {
	return e.Outcome == committedOutcome || e.Outcome == duplicateOutcome
}
