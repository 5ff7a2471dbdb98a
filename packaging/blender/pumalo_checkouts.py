"""Tells the artist who has checked the scene out, as Blender opens or saves it. The file system can only say "Permission denied"."""
import datetime
import json
import os
import subprocess

import bpy

bl_info = {"name": "Pumalo checkouts", "blender": (3, 0, 0), "category": "System", "description": __doc__}

TIMEOUT_SECONDS = 3


def find_other_holder(scene_path):
    """Returns the checkout of another user that covers scene_path, or None, also outside a mount and during an outage."""
    directory, name = os.path.split(scene_path)
    try:
        # A relative path is refused outside a mount. An absolute one would be read from the tree's root.
        result = subprocess.run(["pumalo", "checkouts", "--json", "./" + name], cwd=directory, capture_output=True, check=True, timeout=TIMEOUT_SECONDS)
    except (OSError, subprocess.SubprocessError):
        return None
    return next((checkout for checkout in json.loads(result.stdout) if checkout["uid"] != os.getuid()), None)


def describe_checkout(checkout):
    since = datetime.datetime.fromisoformat(checkout["time"][:19]).strftime("%a %d %b %H:%M")
    reason = ": " + checkout["message"] if checkout["message"] else ""
    return f"{checkout['path']} is checked out by {checkout['user']} on {checkout['host']} since {since}{reason}"


@bpy.app.handlers.persistent
def warn_about_checkout(*_):
    checkout = find_other_holder(bpy.data.filepath) if bpy.data.filepath else None
    if checkout is None:
        return
    text = describe_checkout(checkout)
    print("Pumalo:", text, flush=True)

    def show_popup():
        bpy.context.window_manager.popup_menu(lambda menu, _: menu.layout.label(text=text), title="You cannot save this scene", icon="LOCKED")

    if not bpy.app.background:
        bpy.app.timers.register(show_popup, first_interval=0.1)  # No window is active while a file loads.


def register():
    bpy.app.handlers.load_post.append(warn_about_checkout)
    bpy.app.handlers.save_pre.append(warn_about_checkout)


def unregister():
    bpy.app.handlers.load_post.remove(warn_about_checkout)
    bpy.app.handlers.save_pre.remove(warn_about_checkout)
