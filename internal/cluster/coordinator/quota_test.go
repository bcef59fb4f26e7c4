package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestOneDeveloperCannotFillTheLedger(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, func(config *coordinator.Config) { config.LedgerBytes = 12 << 20 })
	ada := c.newClient(c.issueCredential(credentials.Developer, "ada"))
	submitErrors := func(batch string) error {
		request := api.SubmitRequest{Batch: batch}
		for index := range 16 {
			request.Entries = append(request.Entries, api.Entry{Path: fmt.Sprint(index), Error: strings.Repeat("x", 1<<20)})
		}
		_, err := ada.SubmitRequest(c.ctx, request)
		return err
	}
	requireNoError(t, submitErrors("first"))
	list := testutil.RequireValue(ada.GetJobs(c.ctx, api.JobQuery{JobSelection: api.JobSelection{Batch: "first"}}))(t)
	if length := len(list.Rejections[0].Error); length > job.MaximumTextBytes {
		t.Errorf("the stored error has %d bytes, limit is %d", length, job.MaximumTextBytes)
	}
	var err error
	for index := 0; index < 10 && err == nil; index++ {
		err = submitErrors(fmt.Sprint(index))
	}
	requireCode(t, err, api.Refused)
	requireErrorText(t, err, `developer "ada"`)
	c.startWorkers(1, nil)
	c.requireCompletion(c.submitJobs(c.operator, "night", c.newSubmissions(2, 3)))
}

func TestOversizedManifestIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	for expected, entries := range map[string][]api.Entry{
		"50000": slices.Repeat([]api.Entry{{}}, api.MaximumManifestSize+1),
		"4096":  {{Path: strings.Repeat("x", api.MaximumPathLength+1)}},
	} {
		_, err := c.operator.SubmitRequest(c.ctx, api.SubmitRequest{Batch: "night", Entries: entries})
		requireErrorText(t, err, expected)
	}
}

func TestReusedResultCountsTowardTheDeveloperOnlyBeyondTheAllowance(t *testing.T) {
	t.Parallel()
	for findingCount, isAdmitted := range map[int]bool{2: true, 8: false} {
		c := newTestCluster(t, 1, func(config *coordinator.Config) { config.LedgerBytes = 8 << 20 })
		source, summary := c.newSubmissions(1, 5), report.Summary{}
		source[0].Spec.Target = c.uploadBlob("target")
		for index := range findingCount {
			summary.Findings = append(summary.Findings, report.Finding{ID: fmt.Sprint(index), Message: strings.Repeat("x", 4000)})
		}
		testutil.RequireValue(c.newClient(c.issueCredential(credentials.Worker, "worker")).CompleteUnit(c.ctx, api.CompleteRequest{
			ID: api.UnitID{JobID: c.submitJobs(c.operator, "first", source)[0]}, InputHash: api.HashInputs(source[0].Spec.Trace, job.Unit{}),
			Result: job.Result{Summary: summary}, Build: testutil.RequireValue(job.GetBuildHash())(t),
		}))(t)
		copies := slices.Repeat(source, 150)
		for index := range copies {
			copies[index].Name = fmt.Sprint(index)
		}
		if err := testutil.RequireValue(c.operator.Submit(c.ctx, "second", copies))(t)[0].Error; (err == nil) != isAdmitted {
			t.Errorf("copies of a result with %d findings have the error %v, expected isAdmitted = %t", findingCount, err, isAdmitted)
		}
	}
}
