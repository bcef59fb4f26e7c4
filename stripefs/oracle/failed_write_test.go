package oracle_test

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/verified"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// One stripe of the new content never reaches its server, so no crash has the preimage of its checksum.
func TestChecksumOfAFailedWriteStaysLazy(t *testing.T) {
	const length = 40 * trace.PageSize
	oldData, newData := pattern.Generate("old", length), pattern.Generate("new", length)
	writeFile := func(rank record.Rank, data []byte) error {
		session := stripefs.NewSession(rank)
		file, err := session.Create("/state", stripefs.Layout{StripeCount: 2, StripeSize: length / 2})
		if err == nil && file.WriteAt(oldData, 0) == nil && file.Sync() == nil {
			_ = file.WriteAt(data, 0)
		}
		return err
	}
	var failed *trace.Trace
	ctx := faults.WithSearch(t.Context(), func(recordFault faults.RecordFunction) error {
		baseline := testutil.RequireValue(recordFault(faults.Fault{}))(t)
		for _, fault := range testutil.RequireValue(faults.ListFaults(baseline, []string{faults.IOError}))(t).Faults {
			if baseline.DiskCalls[fault.Position].Op == trace.Write && fault.Effect == faults.NoEffect {
				failed = testutil.RequireValue(recordFault(fault))(t).Trace
			}
		}
		return nil
	})
	endpoints := testutil.RequireValue(workload.StartServers(testutil.RequireValue(workload.Options{}.GetServers())(t)))(t)
	job := record.Job{RankCount: 1, Run: func(rank record.Rank) error { return writeFile(rank, newData) }}
	testutil.RequireValue(workload.RecordOnEndpoints(ctx, endpoints, job, trace.Workload{}))(t)

	stored := stripefs.ChecksummedRange{Path: "/state", Length: length, Sum: verified.ComputeSum(checksum.CRC32, newData)}
	program := task.Program{Oracle: []task.Phase{{Name: "read", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		if _, isValid, _ := stripefs.NewLocalClient(context).ReadVerified(checksum.CRC32, stored); isValid {
			return &task.Failure{Damage: "valid"}
		}
		return nil
	}}}}
	table := guard.NewTable(testutil.RequireValue(persistence.Build(failed))(t))
	if classes := testutil.RequireValue(explore.FindClasses(table, program, explore.Options{RunBudget: 1000}))(t); len(classes.Leaves) > 0 {
		t.Errorf("the first of %d leaves is %+v, expected neither a limit nor a valid checksum", len(classes.Leaves), classes.Leaves[0])
	}
}
