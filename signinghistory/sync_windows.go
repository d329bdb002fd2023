package signinghistory

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

func renameDurably(oldPath, newPath string) error {
	oldName, oldErr := windows.UTF16PtrFromString(oldPath)
	newName, newErr := windows.UTF16PtrFromString(newPath)
	err := errors.Join(oldErr, newErr)
	if err == nil {
		err = windows.MoveFileEx(oldName, newName, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// syncDirectory does nothing: Windows documents no sync of a directory, so renameDurably writes through instead.
func syncDirectory(string) error { return nil }
