package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/witness"
	"lakemoor.example/crashcut/test/fault/history"
)

const (
	reportsPerCommand = 500
	parallelism       = 4
	// exitFailed is the exit status of a replay that reproduces its failure.
	exitFailed = 1
)

// Finish submits what remains of the night, waits for all jobs, and collects their reports, blobs and
// witnesses. It ends early only with the context of Start.
func (l *Load) Finish() error {
	l.isFinishing.Store(true)
	l.submitters.Wait()
	for l.getUnfinishedCount() > 0 {
		if !Sleep(l.ctx, observationInterval) {
			return fmt.Errorf("%d acknowledged jobs are unfinished: %w", l.getUnfinishedCount(), context.Cause(l.ctx))
		}
	}
	if err := errors.Join(l.ReadAllJobs(l.ctx), l.collectReports()); err != nil {
		return err
	}
	l.DownloadBlobs(l.ctx, l.ListBlobs())
	if err := errors.Join(l.replayWitnesses(), context.Cause(l.ctx)); err != nil {
		return err
	}
	l.Append(func(h *history.History) { h.IsFinished = true })
	return nil
}

// runReportCommand returns the output of "crashcut report". Its exit status only tells the verdicts.
func (l *Load) runReportCommand(arguments ...string) commandOutput {
	return l.runClusterCommand(l.ctx, l.operator, append([]string{"report", "--json"}, arguments...)...)
}

func (l *Load) collectReports() error {
	h, _ := l.GetHistory()
	jobIDs := map[string]bool{}
	for _, submission := range h.Submissions {
		if submission.JobID != "" && !l.IsExpired(submission.JobID) {
			jobIDs[submission.JobID] = true
		}
	}
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(jobIDs)), reportsPerCommand) {
		results, err := parseResults(l.runReportCommand(chunk...).stdout)
		if err != nil {
			return err
		}
		l.Append(func(h *history.History) { h.Reports = append(h.Reports, results...) })
	}
	return nil
}

// ListBlobs returns the traces, targets and artifacts of the jobs that have been read and have not expired.
func (l *Load) ListBlobs() []digest.Hash {
	h, _ := l.GetHistory()
	hashes := map[digest.Hash]bool{}
	for _, state := range h.States {
		if l.IsExpired(state.Report.JobID) {
			continue
		}
		hashes[state.Spec.Trace], hashes[state.Spec.Target] = true, true
		for _, text := range state.Report.Artifacts {
			hash, err := digest.ParseHash(text)
			l.recordFailure(err)
			hashes[hash] = true
		}
	}
	return slices.Collect(maps.Keys(hashes))
}

// DownloadBlobs records whether the service returns the right content for each blob.
func (l *Load) DownloadBlobs(ctx context.Context, hashes []digest.Hash) {
	l.downloadBlobs(ctx, l.operator, hashes)
}

// DownloadWithNewClient is DownloadBlobs for all blobs, by a client that has no base of a patch in memory.
func (l *Load) DownloadWithNewClient(ctx context.Context) error {
	d, err := l.createDeveloper(fmt.Sprintf("reader-%d", l.serial.Add(1)))
	if err == nil {
		l.downloadBlobs(ctx, d, l.ListBlobs())
	}
	return err
}

func (l *Load) downloadBlobs(ctx context.Context, d *developer, hashes []digest.Hash) {
	var downloads errgroup.Group
	downloads.SetLimit(parallelism)
	for _, hash := range hashes {
		downloads.Go(func() error {
			content, err := d.DownloadBytes(ctx, hash)
			download := history.Download{Blob: hash.String()}
			switch {
			case ctx.Err() != nil:
				return nil
			case err != nil:
				download.Error = err.Error()
			case digest.HashBytes(content) != hash:
				download.Error = "the content has another hash"
			}
			l.Append(func(h *history.History) { h.Downloads = append(h.Downloads, download) })
			return nil
		})
	}
	_ = downloads.Wait() // The errors are recorded.
}

// replayWitnesses replays each distinct witness that was ever visible, from a file that the service
// wrote for one job of its workload.
func (l *Load) replayWitnesses() error {
	h, _ := l.GetHistory()
	submissions, witnesses := map[string]history.Submission{}, map[string][]history.Replay{}
	for _, submission := range h.Submissions {
		if submission.JobID != "" && !l.IsExpired(submission.JobID) {
			submissions[submission.Workload] = submission
		}
	}
	for _, visible := range h.ListWitnesses() {
		witnesses[visible.Workload] = append(witnesses[visible.Workload], visible)
	}
	var replays errgroup.Group
	replays.SetLimit(parallelism)
	for name, submission := range submissions {
		if len(witnesses[name]) == 0 {
			continue
		}
		replays.Go(func() error {
			directory, err := os.MkdirTemp(l.config.Directory, "witnesses-")
			if err != nil {
				return err
			}
			output := l.runReportCommand("--witness-directory", directory, submission.JobID)
			paths, _ := filepath.Glob(filepath.Join(directory, "*"+witness.Extension)) // Without a match, each replay fails.
			for _, replay := range witnesses[name] {
				isReported := bytes.Contains(output.stdout, fmt.Appendf(nil, `"id":%q`, replay.Finding.ID))
				path := filepath.Join(directory, witness.GetFileName(submission.Name, replay.Finding.ID))
				if l.config.HasUpgrade && len(paths) > 0 && !isReported {
					path = paths[0] // The finding has an ID of the other release. Any witness of the job has its trace.
				}
				if err := l.replayWitness(path, replay); err != nil {
					replay.Error = fmt.Sprintf("%v; crashcut report: %s", err, output)
				}
				if l.ctx.Err() == nil {
					l.Append(func(h *history.History) { h.Replays = append(h.Replays, replay) })
				}
			}
			return os.RemoveAll(directory)
		})
	}
	return replays.Wait()
}

// replayWitness uses the file at path as it is, unless a later witness has replaced that of replay in it.
func (l *Load) replayWitness(path string, replay history.Replay) error {
	tracePath := path + ".trace"
	stored, err := witness.ReadFile(path, tracePath)
	if err != nil {
		return err
	}
	if (history.Replay{Workload: replay.Workload, Finding: stored.Finding}).GetKey() != replay.GetKey() {
		stored.Finding, path = replay.Finding, path+".earlier"+witness.Extension
		if err := witness.WriteFile(path, stored, tracePath); err != nil {
			return err
		}
	}
	output := l.runClient(l.ctx, "replay", path, "--target", filepath.Join(l.config.Directory, stored.Spec.Target.String()))
	if output.exitStatus != exitFailed {
		return fmt.Errorf("crashcut replay: %s", output)
	}
	return nil
}
