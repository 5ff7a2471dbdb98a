"""Adds the object $OBJECT to the open scene, runs the command $BEFORE_SAVE, and saves three times."""
import os
import subprocess

import bpy

bpy.context.preferences.filepaths.save_version = int(os.environ.get("BACKUP_COUNT", 1))
bpy.context.scene.collection.objects.link(bpy.data.objects.new(os.environ["OBJECT"], None))
subprocess.run(os.environ.pop("BEFORE_SAVE", ""), shell=True, check=True)
for _ in range(3):
    bpy.ops.wm.save_mainfile()
