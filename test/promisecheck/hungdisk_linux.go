package main

import "golang.org/x/sys/unix"

// hangDisk makes every open and read of a file in dir wait in the kernel, by asking to approve each and never replying.
// The function that it returns lets them all go on, and says whether any had waited. It needs root.
func hangDisk(dir string) (mend func() (struck bool), _ error) {
	group, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	mend = func() bool {
		defer unix.Close(group)
		unread, _ := unix.IoctlGetInt(group, unix.TIOCINQ)
		return unread > 0
	}
	return mend, unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_ONLYDIR, unix.FAN_OPEN_PERM|unix.FAN_ACCESS_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, dir)
}
