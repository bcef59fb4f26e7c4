package disk

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// LockDirectory is OpenDirectory for the only user of root. It returns an error while another
// result of LockDirectory for root is open, in any process. The kernel unlocks when a process dies.
func LockDirectory(root string) (*OS, error) {
	d, err := OpenDirectory(root)
	if err != nil {
		return nil, err
	}
	switch err = unix.Flock(d.root, unix.LOCK_EX|unix.LOCK_NB); {
	case err == nil:
		return d, nil
	case errors.Is(err, unix.EWOULDBLOCK):
		err = fmt.Errorf("%s is in use by another server or recovery; stop that process first", root)
	default:
		err = WrapError("lock", root, err)
	}
	return nil, errors.Join(err, d.Close())
}
