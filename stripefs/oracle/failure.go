package oracle

import (
	"errors"
	"fmt"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// The values of task.Failure.Damage. They are part of finding IDs, so changing one renames findings.
const (
	damageDataLost       = "durable data lost"
	damageForeignData    = "foreign data"
	damageSizeTooLarge   = "size too large"
	damageDataBeyondSize = "data beyond the size"
	damageNameLost       = "durable name lost"
	damageStaleName      = "stale name"
	damageDuplicateName  = "duplicate name"
	damageUnknownName    = "unknown name"
	damageUnreadable     = "unreadable name"
	damageWrongRead      = fsview.DamageWrongRead
	damageNewFile        = "new file damaged"
	damageSpaceLeak      = "space not reclaimed"
	damageStartFailed    = "server start failed"
	damageFirstStart     = "cluster unusable after its first start"
	damageWrongDisk      = "wrong disk accepted"
	damageWrongIdentity  = "wrong file identity"
	damageUnusable       = "call failed after a restart"

	damageRestoreFailed     = "restore failed"
	damageCheckpointLost    = "checkpoint lost"
	damageCheckpointCorrupt = "checkpoint corrupt"
	damageRetainedStepLost  = "retained step lost"
	damageStepNotPruned     = "step not pruned"
	damageSaveFailed        = "save failed after a restart"
)

// newFailure returns a failure whose message is "FILE: expected EXPECTED, found RECOVERED".
func newFailure(damage, file, expected, recovered string) *task.Failure {
	return fsview.NewFailure(damage, file, expected, recovered)
}

// wrapError describes the error of a call on file as a failure. It returns nil, a *task.Failure and
// a *task.LimitError unchanged.
func wrapError(err error, damage, file string) error {
	if err == nil {
		return nil
	}
	if limit, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		return limit
	}
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
		return failure
	}
	return newFailure(damage, file, "no error", fmt.Sprintf("the error %q", err))
}

// attributeError names function as the code at fault, if err is a failure that names none.
func attributeError(err error, function any) error {
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && failure.Site == (record.Site{}) {
		failure.Site = record.GetFunctionSite(function)
	}
	return err
}

// describeUpdate names the call of an update for a message.
func (h *history) describeUpdate(u *update) string {
	if u.description.Load() == nil { // Every image fails for some cuts, so most descriptions are needed often.
		u.description.Store(new(h.formatUpdate(u)))
	}
	return *u.description.Load()
}

func (h *history) formatUpdate(u *update) string {
	if u.data != nil {
		return fmt.Sprintf("the %d bytes written at offset %d (%s)", len(u.data), u.call.Offset, h.getSource(u.call))
	}
	return fmt.Sprintf("the %s at %s", u.call.Name, h.getSource(u.call))
}
