package ledger

import (
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// controlKeyCount is the number of Control commands whose duplicates are recognized.
const controlKeyCount = 1024

// Control stops or resumes jobs: all of the selection that it applies to, or none. A batch can exceed
// the admission limits, so as many of its current jobs are resumed as they admit.
type Control struct {
	Request api.ControlRequest `json:"request"`
	// Status is Cancelled or Incomplete to stop the jobs that are not final, or Running to resume the
	// jobs that were stopped.
	Status report.Status `json:"status"`
	// Developer must own the jobs, unless IsOperator is set.
	Developer  string `json:"developer"`
	IsOperator bool   `json:"is_operator"`
	Limits     Limits `json:"limits"`
}

func (l *Ledger) controlJobs(control Control, now time.Time, version int) (effect Effect) {
	acceptsReplacedBatch := control.Status != report.Running && l.Includes(Release{EngineVersion: "7"})
	selected, failure := l.selectJobs(control.Request.JobSelection, control.Developer, acceptsReplacedBatch)
	if failure != nil {
		return Effect{Error: failure}
	}
	var affected, obsolete []*Job
	countsByDeveloper, isNamed := map[string]int{}, map[string]bool{}
	for _, id := range control.Request.JobIDs {
		isNamed[id] = true
	}
	for _, record := range selected {
		if record.Developer != control.Developer && !control.IsOperator {
			return Effect{
				Error: api.NewError(api.Forbidden, "job %s belongs to developer %q, not to %q", record.ID, record.Developer, control.Developer),
			}
		}
		if slices.Contains(l.ControlKeys, control.Request.RequestKey) {
			continue
		}
		if control.Status != report.Running && !record.Status.IsFinal() {
			affected = append(affected, record)
		} else if control.Status == report.Running && (record.Status == report.Cancelled || record.Status == report.Incomplete) {
			isSelectedByBatch := version > version3 && !isNamed[record.ID]
			if isSelectedByBatch && record.ReplacedBy != "" || record.IsRepudiated {
				continue
			}
			if record.IsObsolete {
				obsolete = append(obsolete, record)
				continue
			}
			affected = append(affected, record)
			countsByDeveloper[record.Developer]++
			limits := control.Limits
			limits.ActiveJobCount -= len(affected) - countsByDeveloper[record.Developer]
			if refusal := l.admitWork(record.Developer, countsByDeveloper[record.Developer], limits); refusal != nil {
				if version > version3 && !isSelectedByBatch &&
					(countsByDeveloper[record.Developer] > limits.DeveloperJobCount || len(affected) > control.Limits.ActiveJobCount) {
					return Effect{Error: api.NewError(api.Invalid, "at most %d of these jobs may be unfinished at once; name fewer", len(affected)-1)}
				} else if !isSelectedByBatch {
					return Effect{Error: refusal}
				}
				affected, effect.Error = affected[:len(affected)-1], refusal
				countsByDeveloper[record.Developer]--
			}
		}
	}

	for _, record := range affected {
		l.modifyJob(record, now, func() {
			record.Status, record.Error = control.Status, control.Request.Reason
			if control.Status == report.Running {
				record.ResumeCount++
			}
		})
	}
	if control.Status == report.Running {
		effect.Activated = affected
		for _, record := range obsolete {
			effect.Activated = append(effect.Activated, l.endObsoleteJob(record, now)...)
		}
	} else {
		effect.Finished = affected
	}
	if effect.Error != nil {
		// The key is not recorded, because a retry must not be answered with a success.
		effect.Error.Message = fmt.Sprintf("%d jobs were resumed; the others exceed the admission limits", len(affected))
		return effect
	}
	l.ControlKeys = append(l.ControlKeys[max(0, len(l.ControlKeys)+1-controlKeyCount):], control.Request.RequestKey)
	effect.Selected = l.listJobs(selected, api.JobQuery{})
	effect.Selected.Rejections = listRejections(l.selectBatches(control.Request.JobSelection, control.Developer)...)
	return effect
}
