package stripefs

import (
	"errors"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

const recoveryAdvice = `stop all servers and run "stripefs recover"`

// StartProcess is StartMember for a process that cannot know how its predecessor ended. A power loss may have dropped
// changes on which the other servers rely, so it refuses a used disk unless Recover or stop has marked it.
// The caller calls stop after the last request.
func StartProcess(
	server int, local disk.Disk, host wire.Host, model, uniqueID string,
) (handler wire.Handler, stop func() error, err error) {
	if err := requireCleanStop(local, server); err != nil {
		return nil, nil, err
	}
	m, err := startMember(server, local, host, model, uniqueID)
	if err != nil {
		return nil, nil, err
	}
	// The start has cleared the mark. That must be durable before the first change.
	return m.handleMessage, m.markCleanStop, local.Fsync(formatPath)
}

func requireCleanStop(local disk.Disk, server int) error {
	stored, err := readMembership(local, server)
	if err != nil {
		return err
	}
	// A member accepts no request before it has joined, and metadata0 none before the cluster is complete.
	if stored == nil || !stored.hasJoined() {
		if isUnused, err := holdsNoObject(local); isUnused || err != nil {
			return err
		}
	}
	mark, err := readNumber(local, formatPath, recoveredAttribute)
	if err == nil && mark == 0 {
		return errors.New("the server did not stop cleanly, and may have lost changes; " + recoveryAdvice)
	}
	return err
}

// markCleanStop permits the next start, unless the server's memory holds the only record of an unfinished call.
func (m *member) markCleanStop() error {
	if len(m.replyCache.lockHolders) > 0 || len(m.writeLeases.files) > 0 {
		return errors.New("a client's call is unfinished; " + recoveryAdvice)
	}
	if err := m.disk.Syncfs(); err != nil {
		return err
	}
	if err := m.disk.SetAttribute(formatPath, recoveredAttribute, "1"); err != nil {
		return err
	}
	return m.disk.Fsync(formatPath)
}
