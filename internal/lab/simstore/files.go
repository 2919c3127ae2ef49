package simstore

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
)

// The object a/b is the file objects/a/b.obj. The suffix lets a and a/b exist
// side by side, as they can in S3.
const (
	objectSuffix  = ".obj"
	partialSuffix = ".obj-partial"
)

// stem returns an object's path without the suffix. Whatever the name, the path
// is under the root and belongs to no other name.
func (d *Disk) stem(name string) string {
	elements := strings.Split(name, "/")
	for i, element := range elements {
		elements[i] = url.PathEscape(element)
		isDirectory := i < len(elements)-1
		if isDirectory && (element == "" || element[0] == '.' || strings.Contains(element, objectSuffix)) {
			elements[i] += "%" // escaping never ends in this
		}
	}
	return d.root + "/" + strings.Join(elements, "/")
}

// load indexes the files, and removes those that a crash left half written.
func (d *Disk) load() error {
	var group errgroup.Group
	group.SetLimit(16)
	group.Go(func() error { return d.loadDirectory(&group, d.root, "") })
	return group.Wait()
}

func (d *Disk) loadDirectory(group *errgroup.Group, path, prefix string) error {
	files, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, file := range files {
		if err := d.loadFile(group, filepath.Join(path, file.Name()), prefix, file); err != nil {
			return err
		}
	}
	// The last process may have died between a rename and its sync.
	return d.sync(path)
}

func (d *Disk) loadFile(group *errgroup.Group, path, prefix string, file os.DirEntry) error {
	if file.IsDir() {
		element, _ := url.PathUnescape(strings.TrimSuffix(file.Name(), "%"))
		descend := func() error { return d.loadDirectory(group, path, prefix+element+"/") }
		if group.TryGo(descend) {
			return nil
		}
		return descend()
	}
	if strings.HasSuffix(path, partialSuffix) {
		return os.Remove(path)
	}
	element, _ := url.PathUnescape(strings.TrimSuffix(file.Name(), objectSuffix))
	if d.stem(prefix+element)+objectSuffix != path {
		return nil // not ours
	}
	info, err := file.Info()
	if err != nil {
		return err
	}
	d.index.set(prefix+element, indexed[struct{}]{bytes: info.Size(), modified: info.ModTime().UnixNano()})
	return nil
}
