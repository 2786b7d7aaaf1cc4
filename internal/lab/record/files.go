package record

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Visit reads each file under dir, however deep, whose name ends in suffix. So the records of many machines can be
// put side by side in one directory and audited as one.
func Visit(dir, suffix string, read func(io.Reader) error) error {
	paths, err := find(dir, suffix)
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		err = read(file)
		file.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func find(dir, suffix string) (paths []string, err error) {
	// The separator makes the walk follow dir if it is a symbolic link.
	err = filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}
