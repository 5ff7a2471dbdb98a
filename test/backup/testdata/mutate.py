"""Makes random changes below the working directory: mutate.py SEED COUNT."""
import os
import random
import shutil
import sys

generator = random.Random(sys.argv[1])


def make_change():
    directories, files = [], []
    for directory, subdirectories, names in os.walk("."):
        subdirectories.sort()
        directories.append(directory)
        files += [os.path.join(directory, name) for name in sorted(names)]
    new = os.path.join(generator.choice(directories), generator.choice("abcdef"))
    file, directory = generator.choice(files or ["missing"]), generator.choice(directories[1:] or ["missing"])
    action = generator.randrange(13)
    if action < 3:
        os.mkdir(new)
    elif action < 5:
        with open(new, "wb") as output:
            output.write(generator.randbytes(generator.choice([0, 100, 20_000, 600_000])))
    elif action == 5:
        with open(file, "r+b") as output:
            output.seek(generator.randrange(700_000))
            output.write(generator.randbytes(50))
    elif action == 6:
        os.link(file, new)
    elif action == 7:
        os.rename(file, new)
    elif action < 10:
        os.rename(directory, new)
    elif action == 10:
        os.chmod(generator.choice([file, directory]), generator.choice([0o700, 0o755, 0o750]))
    elif action == 11:
        os.unlink(file)
    elif generator.random() < 0.4:
        shutil.rmtree(directory)


for _ in range(int(sys.argv[2])):
    try:
        make_change()
    except (FileExistsError, FileNotFoundError, IsADirectoryError, NotADirectoryError):
        pass
    except OSError as error:
        if error.errno not in (22, 39):  # a move into its own subtree, or onto a directory with entries
            raise
