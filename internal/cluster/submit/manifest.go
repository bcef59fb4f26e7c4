package submit

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// preliminaryInterval is the longest time that an uploaded job of a manifest waits for the other uploads.
const preliminaryInterval = 25 * time.Millisecond

// Job is a submission with the blobs that its spec names.
type Job struct {
	api.Submission
	Trace, Target, Environment, EnvironmentArchive Blob
}

// Manifest is all that one command submits to a batch.
type Manifest struct {
	Jobs []Job
	// Entries is api.SubmitRequest.Entries.
	Entries []api.Entry
}

// SubmitManifest commits manifest atomically, and returns one result per job. UploadBlobs must have stored their blobs.
func (s *Submitter) SubmitManifest(ctx context.Context, batch string, manifest Manifest) ([]api.SubmitResult, error) {
	submissions := make([]api.Submission, len(manifest.Jobs))
	for index, uploaded := range manifest.Jobs {
		submissions[index] = uploaded.Submission
	}
	request := api.SubmitRequest{Batch: batch, Submissions: submissions, Entries: manifest.Entries}
	results, err := s.connection.SubmitRequest(ctx, request)
	if err != nil || !slices.ContainsFunc(results, isBlobMissing) {
		return results, err
	}
	s.uploads.Clear() // A storage node lost a blob between its upload and the submission.
	for index, uploaded := range manifest.Jobs {
		if isBlobMissing(results[index]) && s.UploadBlobs(ctx, uploaded) != nil {
			break // The remaining results name their missing blobs.
		}
	}
	return s.connection.SubmitRequest(ctx, request)
}

// ListRejections returns the api.JobList.Rejections of the caller's batch.
func (s *Submitter) ListRejections(ctx context.Context, batch string) ([]api.Entry, error) {
	list, err := s.connection.GetJobs(ctx, api.JobQuery{JobSelection: api.JobSelection{Batch: batch}, OmitFindings: true})
	return list.Rejections, err
}

// StartUploadedJobs periodically starts the jobs in the buffer of uploaded, until ctx ends. They join batch only through
// SubmitManifest, which also reports their errors.
func (s *Submitter) StartUploadedJobs(ctx context.Context, batch string, uploaded <-chan api.Submission) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(preliminaryInterval):
		}
		request := api.SubmitRequest{Batch: batch, IsPreliminary: true}
		for range len(uploaded) {
			request.Submissions = append(request.Submissions, <-uploaded)
		}
		if len(request.Submissions) > 0 {
			_, _ = s.connection.SubmitRequest(ctx, request)
		}
	}
}
