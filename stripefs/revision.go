package stripefs

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
)

// A program that begins to copy a server before its stop can pair the last bootRecord with earlier objects. But it lists the root
// before it reads anything below it. So each bootRecord of a server from StartProcess has a new revision, which is first
// stored as a name in the root. A copy has that name only if it began after all changes that the record covers.
//
// The top-level directories also have the revision, as an attribute, for a copy of each of them by a separate command.
//
// A revision is durable in the root and on those directories before a record has it, and is never lowered. So no crash,
// and no copy of an unchanging directory, has a record that is ahead of them.

const (
	revisionPrefix    = "revision-"
	revisionAttribute = "user.revision"
)

func getRevisionPath(revision int64) string { return fmt.Sprint("/", revisionPrefix, revision) }

// listRevisions returns the revisions that the root names, in ascending order, and the objectDirectories that it has.
func listRevisions(local disk.Disk) (revisions []int64, directories []string, err error) {
	names, err := local.List("/")
	for _, name := range names {
		revision, _ := strconv.ParseInt(strings.TrimPrefix(name, revisionPrefix), 10, 64)
		if getRevisionPath(revision) == "/"+name {
			revisions = append(revisions, revision)
		} else if slices.Contains(objectDirectories, "/"+name) {
			directories = append(directories, "/"+name)
		}
	}
	slices.Sort(revisions)
	return revisions, directories, err
}

// advanceRevision stores a new revision, and sets r.Revision to it. The caller then stores and syncs r. On a disk that has no
// space for a revision, r.Revision is unchanged.
func (r *bootRecord) advanceRevision(local disk.Disk, guarantees Guarantees) error {
	earlier, directories, err := listRevisions(local)
	if err != nil {
		return err
	}
	revision := slices.Max(append([]int64{r.Revision}, earlier...)) + 1
	if last := len(earlier) - 1; last >= 0 && guarantees.RenamesAtomically { // A rename needs no free inode.
		err, earlier = local.Rename(getRevisionPath(earlier[last]), getRevisionPath(revision)), earlier[:last]
	} else {
		err = local.Create(getRevisionPath(revision))
	}
	for index := 0; err == nil && index < len(directories); index++ {
		err = local.SetAttribute(directories[index], revisionAttribute, strconv.FormatInt(revision, 10))
	}
	if isOutOfSpace(err) {
		return removeEarlierRevisions(local)
	}
	directories = append(directories, "/")
	for index := 0; err == nil && !guarantees.OrdersNames && index < len(directories); index++ {
		err = local.Fsync(directories[index])
	}
	for index := 0; err == nil && index < len(earlier); index++ {
		err = local.Unlink(getRevisionPath(earlier[index]))
	}
	if err == nil {
		r.Revision = revision
	}
	return err
}

// removeEarlierRevisions frees the inodes that an interrupted advanceRevision has left. It keeps the last revision.
func removeEarlierRevisions(local disk.Disk) error {
	revisions, _, err := listRevisions(local)
	if len(revisions) > 1 && err == nil {
		err = local.Fsync("/")
	}
	for index := 0; err == nil && index < len(revisions)-1; index++ {
		err = local.Unlink(getRevisionPath(revisions[index]))
	}
	if isOutOfSpace(err) {
		return nil
	}
	return err
}

// renewRevision is advanceRevision for AcceptDisks, whose record must be consistent even on a copy that has no space.
func (r *bootRecord) renewRevision(local disk.Disk) error {
	previous := r.Revision
	if previous == 0 {
		return nil
	}
	err := r.advanceRevision(local, Guarantees{})
	if r.Revision == previous {
		r.Revision = 0
	}
	return err
}

// isInconsistentCopy reports whether the disk of a stopped server is a copy of one that was not stopped, or has a part that was copied
// before its bootRecord was stored.
func isInconsistentCopy(local disk.Disk) (bool, error) {
	if isCopy, err := isCopyOfRunningServer(local); isCopy || err != nil {
		return isCopy, err
	}
	var record bootRecord
	if _, err := readJSONAttribute(local, bootAttribute, &record); record.Revision == 0 || err != nil {
		return false, err
	}
	revisions, directories, err := listRevisions(local)
	isInconsistent := len(revisions) == 0 || slices.Max(revisions) < record.Revision
	for index := 0; err == nil && index < len(directories); index++ {
		var revision int64 // It is 0 if the copying program omits the attributes of directories.
		revision, err = readNumber(local, directories[index], revisionAttribute)
		isInconsistent = isInconsistent || revision != 0 && revision < record.Revision
	}
	return isInconsistent && err == nil, err
}

// checkCopyConsistency returns an error if isInconsistentCopy is true.
func checkCopyConsistency(server int, local disk.Disk) error {
	if isInconsistent, err := isInconsistentCopy(local); !isInconsistent {
		return err
	}
	const format = `the directory of %s is an inconsistent copy, which was made before its server had stopped, or omits /` + revisionPrefix +
		`*; use its own directory, or accept the loss with ` + acceptCommand
	return &describedErrno{fmt.Sprintf(format, GetServerName(server)), syscall.EUCLEAN}
}
