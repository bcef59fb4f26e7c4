package submit

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coalesce"
)

// windowBytes bounds the inputs that a caller keeps in upload or submission, so that they share requests. A larger
// window only lengthens the queue at the storage nodes; see journal/blob-distribution.md. It holds 64 traces, or a night of scripts.
const windowBytes, minimumInputBytes, maximumInputBytes = 4 << 20, 8 << 10, 64 << 10

// Window runs the uploads and submissions of one caller.
type Window struct {
	group sync.WaitGroup
	space *semaphore.Weighted
}

// NewWindow returns an empty window.
func NewWindow() *Window { return &Window{space: semaphore.NewWeighted(windowBytes)} }

// StartTask waits until the window has room for an input of inputBytes, and then runs task on a new goroutine.
func (w *Window) StartTask(inputBytes int64, task func()) {
	weight := min(max(inputBytes, minimumInputBytes), maximumInputBytes)
	_ = w.space.Acquire(context.Background(), weight) // That context never ends.
	w.group.Go(func() {
		defer w.space.Release(weight)
		task()
	})
}

// WaitForTasks returns when all tasks have ended.
func (w *Window) WaitForTasks() { w.group.Wait() }

// Submitter submits each job once its blobs are stored. It uploads each blob once, and merges concurrent
// submissions into one request. It is safe for concurrent use.
type Submitter struct {
	connection *Connection
	queue      *coalesce.Queue[[]api.Submission, []api.SubmitResult]
	// uploads maps the hash of a blob to the func() error that uploads it once.
	uploads sync.Map
}

// NewSubmitter returns a submitter of jobs with the batch name batch, which may be empty. ctx limits its requests.
func (c *Connection) NewSubmitter(ctx context.Context, batch string) *Submitter {
	submitGroups := func(groups [][]api.Submission) (groupedResults [][]api.SubmitResult, err error) {
		results, err := c.Submit(ctx, batch, slices.Concat(groups...))
		if err != nil {
			return nil, err
		}
		for _, group := range groups {
			groupedResults, results = append(groupedResults, results[:len(group)]), results[len(group):]
		}
		return groupedResults, nil
	}
	return &Submitter{connection: c, queue: coalesce.NewQueue(api.MaximumSubmissionCount, submitGroups)}
}

// SubmitJobs returns one result for each of submissions, which is not empty. All their specs name trace, and
// target or no target. UploadBlobs must have stored their environment.
// The end of uploadContext ends only the uploads, so that it leaves no job whose ID is unknown.
func (s *Submitter) SubmitJobs(uploadContext context.Context, trace, target Blob, submissions ...api.Submission) ([]api.SubmitResult, error) {
	spec := submissions[0].Spec
	for isRetry := false; ; isRetry = true {
		if err := s.UploadBlobs(uploadContext, Job{Submission: submissions[0], Trace: trace, Target: target}); err != nil {
			return nil, err
		}
		results, err := s.queue.ProcessItem(context.Background(), submissions)
		if err != nil || isRetry || !slices.ContainsFunc(results, isBlobMissing) {
			return results, err
		}
		// A storage node lost a blob between its upload and the submission.
		s.uploads.Delete(spec.Target)
		s.uploads.Delete(spec.Trace)
	}
}

// UploadBlobs stores the blobs of j that s has not stored yet.
func (s *Submitter) UploadBlobs(ctx context.Context, j Job) error {
	// No job can start without the target, so the traces do not compete with it.
	if err := s.uploadOnce(ctx, j.Spec.Target, j.Target); err != nil {
		return err
	}
	if err := s.uploadOnce(ctx, j.Spec.EnvironmentArchive, j.EnvironmentArchive); err != nil {
		return err
	}
	if err := s.uploadOnce(ctx, j.Spec.Environment, j.Environment); err != nil {
		return err
	}
	return s.uploadOnce(ctx, j.Spec.Trace, j.Trace)
}

func isBlobMissing(result api.SubmitResult) bool {
	return result.Error != nil && result.Error.Code == api.MissingBlob
}

func (s *Submitter) uploadOnce(ctx context.Context, hash digest.Hash, blob Blob) error {
	if hash.IsZero() {
		return nil
	}
	upload, _ := s.uploads.LoadOrStore(hash, sync.OnceValue(func() error { return s.connection.UploadBlob(ctx, hash, blob) }))
	return upload.(func() error)()
}
