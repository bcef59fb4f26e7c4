package workload

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// RecordHistory repeats the calls of a traced program on a cluster whose disks all have the model and the
// sector size of template. Files get the default layout.
func RecordHistory(ctx context.Context, history *trace.History, template record.Server) (*record.Trace, error) {
	setup := func(rank record.Rank) error {
		setupRank := newHistoryRank(rank)
		for index := range history.Setup {
			if err := setupRank.executeCall(&history.Setup[index]); err != nil {
				return err
			}
		}
		return setupRank.session.GetClient().SyncAll()
	}
	options := Options{MetadataModel: template.Model, StorageModel: template.Model, SectorSize: template.SectorSize}
	return RecordJob(ctx, options, record.Job{Setup: setup, Run: record.NewHistoryRun(history, newHistoryExecutor), RankCount: history.RankCount})
}

// historyRank makes the calls of one process.
type historyRank struct {
	session *stripefs.Session
	// files holds the open files by trace.HistoryCall.FileID.
	files map[int]*stripefs.File
	// layout is that of the next create.
	layout stripefs.Layout
}

func newHistoryRank(rank record.Rank) *historyRank {
	return &historyRank{stripefs.NewSession(rank), map[int]*stripefs.File{}, stripefs.GetDefaultLayout()}
}

func newHistoryExecutor(rank record.Rank) func(*trace.HistoryCall) error {
	return newHistoryRank(rank).executeCall
}

func (r *historyRank) executeCall(call *trace.HistoryCall) (err error) {
	file := r.files[call.FileID]
	switch r.session.SetNextSite(call.Site); call.Name {
	case "create":
		r.files[call.FileID], err = r.session.Create(call.Path, r.layout)
		return err
	case "open":
		r.files[call.FileID], err = r.session.Open(call.Path)
		return err
	case "mkdir":
		return r.session.Mkdir(call.Path)
	case "rmdir":
		return r.session.Rmdir(call.Path)
	case "unlink":
		return r.session.Unlink(call.Path)
	case "rename":
		return r.session.Rename(call.Path, call.NewPath)
	case "fsync_dir":
		return r.session.SyncDirectory(call.Path)
	case "syncfs":
		return r.session.SyncFileSystem()
	case "mark":
		r.session.Mark(call.Path)
		return nil
	case "write":
		return file.WriteAt(call.Data, call.Offset)
	case "truncate":
		return file.Truncate(call.Offset)
	case "fsync":
		return file.Sync()
	case "sync_range":
		return file.SyncRange(call.Offset, call.Length)
	case "close":
		delete(r.files, call.FileID)
		return file.Close()
	}
	return fmt.Errorf("stripefs has no call %q", call.Name)
}
