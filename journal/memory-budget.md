# Walks of millions of files

`du` of a directory of a million files took 440 s, because GNU's `fts` looks the entries up in the order of their inode numbers.
