"""Prints everything that a backup must keep of a directory, through ordinary system calls."""
import hashlib
import os
import stat
import sys


def describe_content(path):
    descriptor = os.open(path, os.O_RDONLY)
    digest, extents, end = hashlib.sha256(), [], 0
    while True:
        try:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError:
            break
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        digest.update(os.pread(descriptor, end - start, start))
        extents.append((start, end))
    os.close(descriptor)
    return extents, digest.hexdigest()[:16]


def describe(path, name, first_names):
    status = os.lstat(path)
    fields = [name, oct(status.st_mode), status.st_uid, status.st_gid, status.st_mtime_ns, status.st_atime_ns, status.st_rdev]
    if not stat.S_ISLNK(status.st_mode):
        fields.append(sorted((key, os.getxattr(path, key)) for key in os.listxattr(path)))
    if stat.S_ISLNK(status.st_mode):
        fields.append(os.readlink(path))
    elif stat.S_ISREG(status.st_mode):
        fields += [status.st_size, describe_content(path), first_names.setdefault(status.st_ino, name)]
    if "--no-link-counts" not in sys.argv:
        fields.append(status.st_nlink)
    print(*map(repr, fields))
    if stat.S_ISDIR(status.st_mode):
        for child in sorted(os.listdir(path)):
            describe(os.path.join(path, child), os.path.join(name, child), first_names)


describe(os.fsencode(sys.argv[1]), b".", {})
