package submit

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// Job is a submission with the blobs that its spec names.
type Job struct {
	api.Submission
	Trace, Target Blob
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
	results, err := s.connection.SubmitManifest(ctx, batch, submissions, manifest.Entries)
	if err != nil || !slices.ContainsFunc(results, isBlobMissing) {
		return results, err
	}
	s.uploads.Clear() // A storage node lost a blob between its upload and the submission.
	for index, uploaded := range manifest.Jobs {
		if isBlobMissing(results[index]) && s.UploadBlobs(ctx, uploaded) != nil {
			break // The remaining results name their missing blobs.
		}
	}
	return s.connection.SubmitManifest(ctx, batch, submissions, manifest.Entries)
}
