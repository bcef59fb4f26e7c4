package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// systemPaths are visible in every sandbox if they exist. The rest of /etc may hold secrets.
var systemPaths = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/passwd", "/etc/group", "/etc/hosts",
}

// listSystemPaths returns systemPaths, and the security policy of each JDK, without which Java cannot compute a digest.
var listSystemPaths = sync.OnceValue(func() []string {
	policyPaths, _ := filepath.Glob("/etc/java-*/security") // The pattern is valid.
	return slices.Concat(systemPaths, policyPaths)
})

var devicePaths = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"}

var deviceLinks = map[string]string{
	"/dev/fd": "/proc/self/fd", "/dev/stdin": "/proc/self/fd/0", "/dev/stdout": "/proc/self/fd/1", "/dev/stderr": "/proc/self/fd/2",
	programLink: "/proc/self/fd/3",
}

const (
	writableFlags = unix.MS_NOSUID | unix.MS_NODEV
	readOnlyFlags = writableFlags | unix.MS_RDONLY
	// A read-only mount of a device prevents chmod, but not reads and writes.
	deviceFlags = unix.MS_NOSUID | unix.MS_RDONLY
)

// bindMount is a path that the sandbox shows, with an O_PATH descriptor of it.
type bindMount struct {
	path string
	// source is the path outside the sandbox, if it differs.
	source      string
	descriptor  int
	isDirectory bool
	flags       uintptr
}

// enterFileSystem replaces the root by a read-only tmpfs that holds only what the policy permits.
// It uses only mount(2), because Linux 4.18 lacks the newer mount calls.
func enterFileSystem(rules policy) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	mounts, err := openMounts(rules)
	if err != nil {
		return err
	}
	// Any directory can be the mount point, since its content is open. Recursive binds skip an unbindable mount.
	root := rules.ScratchDirectory
	if err := unix.Mount("tmpfs", root, "tmpfs", writableFlags, "mode=755"); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", root, err)
	}
	if err := unix.Mount("", root, "", unix.MS_UNBINDABLE, ""); err != nil {
		return fmt.Errorf("make %s unbindable: %w", root, err)
	}
	for _, mount := range mounts {
		if err := attachMount(root, mount); err != nil {
			return fmt.Errorf("mount %s: %w", mount.path, err)
		}
	}
	for link, target := range deviceLinks {
		if err := os.Symlink(target, root+link); err != nil {
			return err
		}
	}
	if err := os.Mkdir(root+"/proc", 0o755); err != nil {
		return err
	}
	// Only the process directories: the other files of /proc trust a host user ID of 0. Linux before 5.8 lacks the option.
	err = unix.Mount("proc", root+"/proc", "proc", readOnlyFlags|unix.MS_NOEXEC, "subset=pid")
	if errors.Is(err, unix.EINVAL) && rules.UserID != 0 {
		err = unix.Mount("proc", root+"/proc", "proc", readOnlyFlags|unix.MS_NOEXEC, "")
	}
	if err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	if err := switchRoot(root); err != nil {
		return fmt.Errorf("change the root directory: %w", err)
	}
	if err := restrictMounts(mounts); err != nil {
		return err
	}
	return os.Chdir(rules.ScratchDirectory)
}

// openMounts returns the mounts in an order that has every directory before its descendants.
func openMounts(rules policy) ([]bindMount, error) {
	mounts := []bindMount{{path: rules.ScratchDirectory, flags: writableFlags}}
	for _, path := range devicePaths {
		mounts = append(mounts, bindMount{path: path, flags: deviceFlags})
	}
	readablePaths := slices.DeleteFunc(slices.Clone(listSystemPaths()), func(path string) bool { return !pathExists(path) })
	readablePaths = append(readablePaths, rules.ReadablePaths...)
	slices.Sort(readablePaths)
	for _, path := range readablePaths {
		if !slices.ContainsFunc(mounts, func(mount bindMount) bool { return IsWithin(path, mount.path) }) {
			mounts = append(mounts, bindMount{path: filepath.Clean(path), flags: readOnlyFlags})
		}
	}
	if rules.Mount.Path != "" {
		mounts = append(mounts, bindMount{path: rules.Mount.Path, source: rules.Mount.Source, flags: readOnlyFlags})
	}
	mounts = append(mounts, listOwnProgramMount(rules.OwnPath)...)
	for index, directory := range rules.SourceDirectories {
		mounts = append(mounts, bindMount{path: formatSourceMountPoint(index), source: directory, flags: readOnlyFlags})
	}
	for _, directory := range rules.listTemporaryDirectories() {
		added, err := createTemporaryMounts(directory, rules.ScratchDirectory, mounts)
		if err != nil {
			return nil, err
		}
		mounts = append(mounts, added...)
	}
	for index := range mounts {
		mount := &mounts[index]
		source := cmp.Or(mount.source, mount.path)
		info, err := os.Stat(source)
		if err != nil {
			return nil, err
		}
		mount.isDirectory = info.IsDir()
		if mount.descriptor, err = unix.Open(source, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
			return nil, fmt.Errorf("open %s: %w", mount.path, err)
		}
	}
	slices.SortFunc(mounts, func(a, b bindMount) int { return strings.Compare(a.path, b.path) })
	return mounts, nil
}

// listTemporaryDirectories returns the private, writable directories besides the scratch directory. Checkers need them: POSIX
// semaphores, and so Python's multiprocessing, are files in /dev/shm.
func (p policy) listTemporaryDirectories() []string {
	if p.Replica != nil {
		return p.Replica.ListDirectories()
	}
	if len(p.SourceDirectories) > 0 {
		return nil
	}
	return []string{"/dev/shm", "/tmp"}
}

// formatTemporaryPrefix returns the start of the name that the private copy of directory has in the scratch directory.
func formatTemporaryPrefix(directory string) string {
	return ".temporary-" + filepath.Base(directory) + "-"
}

// ResolveTemporaryPath returns the path below l.ScratchDirectory that the running command of l sees as absolutePath, or the empty
// string unless that is in one of its private temporary directories.
func (l Launcher) ResolveTemporaryPath(absolutePath string) string {
	entries, _ := os.ReadDir(l.ScratchDirectory) // Without them, no path is private.
	for _, directory := range (policy{}).listTemporaryDirectories() {
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), formatTemporaryPrefix(directory)) && IsWithin(absolutePath, directory) {
				return filepath.Join(l.ScratchDirectory, entry.Name(), strings.TrimPrefix(filepath.Clean(absolutePath), directory))
			}
		}
	}
	return ""
}

// createTemporaryMounts returns a writable mount of a new directory at directory, unless one of others shows the real one.
// The parents of the mount points of others below it are read-only mounts.
func createTemporaryMounts(directory, scratchDirectory string, others []bindMount) ([]bindMount, error) {
	isMounted := func(mounts []bindMount, path string) bool {
		return slices.ContainsFunc(mounts, func(mount bindMount) bool { return IsWithin(path, mount.path) })
	}
	if isMounted(others, directory) {
		return nil, nil
	}
	source, err := os.MkdirTemp(scratchDirectory, formatTemporaryPrefix(directory))
	mounts := []bindMount{{path: directory, source: source, flags: writableFlags}}
	for _, other := range others {
		relativePath, isBelow := strings.CutPrefix(other.path, directory+"/")
		name, _, _ := strings.Cut(relativePath, "/")
		parent := bindMount{path: filepath.Join(directory, name), source: filepath.Join(source, name), flags: readOnlyFlags}
		if err == nil && isBelow && !isMounted(others, parent.path) && !isMounted(mounts[1:], parent.path) {
			mounts, err = append(mounts, parent), os.Mkdir(parent.source, 0o755)
		}
	}
	return mounts, err
}

// mountPointUnescaper reverses the four escapes of getmntent(3). A library for them would become a dependency of every target.
var mountPointUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// ListMountPoints returns those of the mount namespace of this process.
func ListMountPoints() (mountPoints []string, err error) {
	attached, err := os.ReadFile("/proc/self/mounts")
	for line := range strings.Lines(string(attached)) {
		mountPoints = append(mountPoints, mountPointUnescaper.Replace(strings.Split(line, " ")[1]))
	}
	return mountPoints, err
}

// restrictMounts gives each mount of the namespace the flags of the element of mounts at its path, or else
// readOnlyFlags. A remount is not recursive, so the mounts below a bound directory need their own.
func restrictMounts(mounts []bindMount) error {
	mountPoints, err := ListMountPoints()
	if err != nil {
		return err
	}
	for _, mountPoint := range mountPoints {
		flags := uintptr(readOnlyFlags)
		if index := slices.IndexFunc(mounts, func(mount bindMount) bool { return mount.path == mountPoint }); index >= 0 {
			flags = mounts[index].flags
		}
		var status unix.Statfs_t
		err := unix.Statfs(mountPoint, &status)
		if errors.Is(err, unix.ENOENT) { // A later mount covers this one.
			continue
		}
		if err == nil {
			// A user namespace cannot clear these flags of an inherited mount. Their ST_ and MS_ values are equal.
			flags |= uintptr(status.Flags & (unix.ST_RDONLY | unix.ST_NOSUID | unix.ST_NODEV | unix.ST_NOEXEC))
			err = unix.Mount("", mountPoint, "", unix.MS_REMOUNT|unix.MS_BIND|flags, "")
		}
		if err != nil {
			return fmt.Errorf("restrict the mount of %s: %w", mountPoint, err)
		}
	}
	return nil
}

func attachMount(root string, mount bindMount) error {
	mountPoint := root + mount.path
	err := os.MkdirAll(filepath.Dir(mountPoint), 0o755)
	if err == nil && mount.isDirectory {
		err = unix.Mkdir(mountPoint, 0o755)
	} else if err == nil {
		err = unix.Mknod(mountPoint, unix.S_IFREG, 0)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	source := fmt.Sprint("/proc/self/fd/", mount.descriptor)
	return errors.Join(unix.Mount(source, mountPoint, "", unix.MS_BIND|unix.MS_REC, ""), unix.Close(mount.descriptor))
}

// switchRoot uses the pivot_root(".", ".") sequence of its manual page, which needs no second directory.
func switchRoot(root string) error {
	if err := os.Chdir(root); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return err
	}
	return unix.Unmount(".", unix.MNT_DETACH)
}
