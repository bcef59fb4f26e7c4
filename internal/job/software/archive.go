package software

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// WriteArchive stores the tree at directory as a tar file, whose bytes depend on neither owners nor the time of an installation.
func WriteArchive(archivePath, directory string) error {
	file, err := os.Create(archivePath)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, 1<<20)
	writer := tar.NewWriter(buffer)
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		return addEntry(writer, filepath.Join(directory, name), name, entry)
	})
	return errors.Join(err, writer.Close(), buffer.Flush(), file.Close())
}

func addEntry(writer *tar.Writer, path, name string, entry fs.DirEntry) error {
	info, err := entry.Info()
	if err != nil {
		return err
	}
	header := &tar.Header{Name: name, Mode: int64(info.Mode().Perm()), ModTime: time.Unix(0, 0)}
	switch entry.Type() {
	case fs.ModeDir:
		header.Typeflag = tar.TypeDir
		return writer.WriteHeader(header)
	case fs.ModeSymlink:
		header.Typeflag = tar.TypeSymlink
		if header.Linkname, err = os.Readlink(path); err != nil {
			return err
		}
		return writer.WriteHeader(header)
	case 0:
		header.Size = info.Size()
	default:
		return fmt.Errorf("%s is a special file; expected only files, directories and symbolic links", path)
	}
	if strings.HasSuffix(name, ".py") { // Python ignores a compiled module whose source has another time.
		header.ModTime = info.ModTime().Truncate(time.Second)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := writer.WriteHeader(header); err != nil {
		return err
	}
	_, err = io.Copy(writer, file)
	return err
}

const (
	installationPrefix = "environment-"
	// An installation is a directory with treeName, which appears atomically, and lockName, which serializes its extraction.
	treeName, lockName = "tree", "lock"
	// installationTimeout is how long an installation stays after its last use. It exceeds the longest work unit.
	installationTimeout = 3 * time.Hour
)

// Install returns a directory below parent with the content of an archive. It calls getArchivePath only if no process has extracted that.
func Install(parent string, archive digest.Hash, getArchivePath func() (string, error)) (string, error) {
	installation := filepath.Join(parent, installationPrefix+archive.String())
	if err := os.MkdirAll(installation, 0o700); err != nil {
		return "", err
	}
	lock, err := os.OpenFile(filepath.Join(installation, lockName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := errors.Join(os.Chtimes(installation, time.Time{}, time.Now()), unix.Flock(int(lock.Fd()), unix.LOCK_EX)); err != nil {
		return "", err
	}
	tree := filepath.Join(installation, treeName)
	if _, err := os.Stat(tree); !errors.Is(err, fs.ErrNotExist) {
		return tree, err
	}
	removeUnusedInstallations(parent)
	archivePath, err := getArchivePath()
	if err != nil {
		return "", err
	}
	partial := tree + ".partial"
	if err := errors.Join(sandbox.RemoveTree(partial), extractArchive(archivePath, partial)); err != nil {
		return "", errors.Join(fmt.Errorf("extract the environment: %w", err), sandbox.RemoveTree(partial))
	}
	return tree, os.Rename(partial, tree)
}

// removeUnusedInstallations leaves what it cannot remove for the next call.
func removeUnusedInstallations(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && strings.HasPrefix(entry.Name(), installationPrefix) && time.Since(info.ModTime()) > installationTimeout {
			// No process may find a tree that is partly removed.
			installation := filepath.Join(parent, entry.Name())
			_ = os.Rename(filepath.Join(installation, treeName), filepath.Join(installation, treeName+".removed"))
			_ = sandbox.RemoveTree(installation)
		}
	}
}

// extractArchive creates directory. No entry of the archive, which a submitter has made, can change anything outside it.
func extractArchive(archivePath, directory string) error {
	file, err := os.Open(archivePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for reader := tar.NewReader(bufio.NewReaderSize(file, 1<<20)); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = extractEntry(root, header, reader)
		}
		if err != nil {
			return err
		}
	}
}

func extractEntry(root *os.Root, header *tar.Header, content io.Reader) error {
	switch header.Typeflag {
	case tar.TypeDir:
		return root.Mkdir(header.Name, 0o755)
	case tar.TypeSymlink:
		return root.Symlink(header.Linkname, header.Name)
	case tar.TypeReg:
		file, err := root.OpenFile(header.Name, os.O_CREATE|os.O_EXCL|os.O_WRONLY, fs.FileMode(header.Mode).Perm())
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close(), root.Chtimes(header.Name, time.Time{}, header.ModTime))
	}
	return fmt.Errorf("%s has the tar type %q; expected a file, a directory or a symbolic link", header.Name, header.Typeflag)
}
