package stripefs

import (
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/verified"
)

const (
	logPath = "/log"
	// maximumLogSize is the size at which a commit syncs the whole disk instead, and empties the log.
	maximumLogSize = 16 << 20
)

// redoLog makes changes durable that the server has also made in place, without a sync.
type redoLog struct {
	disk           disk.Disk
	pendingRecords []byte
	size           int64
}

// openLog empties the log, because a killed server has lost the records that would follow those in it.
func (l *redoLog) openLog(local disk.Disk) error {
	l.disk = local
	if err := createIfAbsent(local, logPath); err != nil {
		return err
	}
	return l.syncInPlace()
}

func (l *redoLog) appendRecord(payload []byte) {
	l.pendingRecords = verified.AppendRecord(l.pendingRecords, payload)
}

// commitRecords makes the pending records of all files durable with one fdatasync (group commit).
func (l *redoLog) commitRecords() error {
	if len(l.pendingRecords) == 0 {
		return nil
	}
	if l.size+int64(len(l.pendingRecords)) > maximumLogSize {
		return l.syncInPlace()
	}
	if err := l.disk.WriteAt(logPath, l.pendingRecords, l.size); err != nil {
		return err
	}
	if err := l.disk.Fdatasync(logPath); err != nil {
		return err
	}
	l.size, l.pendingRecords = l.size+int64(len(l.pendingRecords)), nil
	return nil
}

// syncInPlace makes all changes durable without the log, and then empties it.
func (l *redoLog) syncInPlace() error {
	if err := l.disk.Syncfs(); err != nil {
		return err
	}
	return l.emptyLog()
}

func (l *redoLog) emptyLog() error {
	l.size, l.pendingRecords = 0, nil
	if err := l.disk.Trim(logPath, 0); err != nil {
		return ignoreNotFound(err)
	}
	return l.disk.Fsync(logPath)
}

// buildLogPhases returns the recovery phases that replay and then empty the logs of a range of servers.
func buildLogPhases(firstServer, endServer int, applyRecord func(local disk.Disk, payload []byte) error) []task.Phase {
	var logs []verified.Log
	var servers []string
	for server := firstServer; server < endServer; server++ {
		servers = append(servers, strconv.Itoa(server))
		logs = append(logs, verified.Log{Server: server, Path: logPath})
	}
	return []task.Phase{
		verified.NewReplayPhase("stripefs-replay-log", logs, func(context task.Context, log verified.Log, payload []byte) error {
			return applyRecord(context.GetDisk(log.Server), payload)
		}),
		{Name: "stripefs-empty-log", Keys: servers, Run: func(context task.Context, key string) error {
			server, _ := strconv.Atoi(key)
			return (&redoLog{disk: context.GetDisk(server)}).syncInPlace()
		}},
	}
}

func createIfAbsent(local disk.Disk, path string) error {
	if kind, err := local.GetKind(path); err != nil || kind != disk.Absent {
		return err
	}
	return local.Create(path)
}
