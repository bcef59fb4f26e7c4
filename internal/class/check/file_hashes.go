package check

import (
	"path"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// hashedLengthLimit is the length of the prefix of a file that its digest covers, besides its size. A sparse file may have 1 TiB.
const hashedLengthLimit = 256 << 20

const directoryDigest = "directory"

// hashFiles implements task.Phase.HashFiles.
func (c *Check) hashFiles(context task.Context) (map[string]string, error) {
	view, digests := fsview.View{Context: context, FileSystem: c.fileSystem}, map[string]string{}
	for paths := []string{"/"}; len(paths) > 0; paths = paths[1:] {
		node, err := view.ResolvePath(paths[0])
		var names []string
		switch {
		case err != nil:
		case node.Kind == disk.Directory:
			names, err = view.ListDirectory(paths[0])
			digests[strings.TrimSuffix(paths[0], "/")+"/"] = directoryDigest
		default:
			digests[paths[0]], err = hashFile(view, paths[0])
		}
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, path.Join(paths[0], name))
		}
	}
	return digests, nil
}

func hashFile(view fsview.View, filePath string) (string, error) {
	size, err := view.GetSize(filePath)
	if err != nil {
		return "", err
	}
	var hash string
	err = view.InspectFile(filePath, 0, min(size, hashedLengthLimit), func(content string) { hash = fsview.HashString(content) })
	return hash + strconv.FormatInt(size, 10), err
}
