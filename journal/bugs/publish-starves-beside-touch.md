# A large publish timed out beside a program that kept touching its directory or setting its extended attributes

- **Status:** fixed
- **Rank:** 3
- **Found by:** a developer (a model), while fixing [a related bug](slow-writer-starves.md)
- **Test:** `TestConcurrentAttributesMergeUnlessBothSetThem` in internal/namespace

On a machine with two to three runnable threads for each core, a publish of 89,000 files took 9 to 12 s alone. Beside five `touch` or `setfattr` calls a second on its directory, it exited with code 6 after 34 s.

Each such change made it build all 89,000 versions again, although it depends on neither the access time nor those attributes.

It now merges them, as it merges other names, unless it sets the directory's attributes itself. It then took 12 s beside `setfattr` and 15 s beside `touch`, in one run each. No cost.
