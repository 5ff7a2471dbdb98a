"""Saves beside other local users of the same file, and saves that replace what nobody has read."""
from harness import expect, expect_equal, read_file, save_file, set_cluster_size

CONNECT = "database = sqlite3.connect(path, timeout=30, isolation_level=None)"


def list_conflict_reasons(cluster):
    return sorted((conflict["path"], conflict["reason"]) for conflict in cluster.run_json("conflicts"))


def start_polling(cluster, path):
    poller = cluster.start_process(path)
    poller.require("""import threading
def poll_path():
    while True:
        os.access(path, os.F_OK)
threading.Thread(target=poll_path, daemon=True).start()""")


@set_cluster_size(3, 1)
def test_stale_saves_are_refused_beside_lookups_of_other_links(cluster):
    cluster.run_script("mkdir work release; echo first >work/notes; ln work/notes release/notes")
    start_polling(cluster, cluster.a / "release/notes")
    saves = ["open(path, 'w').close()", "os.truncate(path, 1)", "open(path + '.tmp', 'w').close(); os.rename(path + '.tmp', path)"]
    for index in range(45):
        editor = cluster.start_process(cluster.a / "work/notes")
        editor.require("open(path).read()")
        cluster.run_script(f"cd $B; echo {index} >work/new; ln -f work/new release/notes; mv work/new work/notes")
        expect_equal((index, editor.call(saves[index % len(saves)])), (index, "ESTALE"))
        editor.popen.kill()


@set_cluster_size(3, 1)
def test_killed_writer_publishes_nothing_beside_lookups_of_a_log_link(cluster):
    cluster.run_script("printf whole >result; ln result result.log")
    start_polling(cluster, cluster.a / "result.log")
    for _ in range(30):
        writer = cluster.start_process(cluster.a / "result")
        writer.require("os.write(os.open(path, os.O_WRONLY | os.O_TRUNC), b'part')")
        writer.popen.kill()
        writer.popen.wait()
        expect_equal(read_file(cluster.b / "result"), "whole")


@set_cluster_size(3, 1)
def test_descriptor_keeps_its_name_through_a_lookup_of_another_link_and_follows_its_rename(cluster):
    cluster.run_script("printf first >notes; ln notes link")
    editor = cluster.start_process(cluster.a / "notes")
    editor.require("file = open(path, 'w'); file.write('edited')")
    cluster.run_script("mv notes renamed; stat link")
    save_file(cluster.b / "link", "colleague")
    expect_equal(editor.call("file.close()"), "ESTALE")
    expect_equal(list_conflict_reasons(cluster), [("/renamed", "stale")])


def check_commit_beside_a_reader(cluster, is_reader_first):
    cluster.run_script("sqlite3 shots.db 'create table shots(name); insert into shots values (zeroblob(100000))'; cp shots.db original")
    connection, reader = cluster.start_process(cluster.a / "shots.db"), cluster.start_process(cluster.a / "shots.db")
    steps = [(reader, "file = open(path, 'rb', buffering=0); start = file.read(50)"), (connection, CONNECT + "; database.execute('select * from shots').fetchall()")]
    for process, code in steps if is_reader_first else reversed(steps):
        process.require(code)
    cluster.run_script("sqlite3 $B/shots.db 'delete from shots'")
    expect_equal(connection.call("database.execute('insert into shots values (1)')"), "ok")
    expect_equal(reader.call(f"assert start + file.readall() == open('{cluster.b}/original', 'rb').read()"), "ok")
    expect_equal(cluster.run_script("cp shots.db copy.db; sqlite3 copy.db 'select * from shots'").stdout, "1\n")


@set_cluster_size(3, 1)
def test_sqlite_commits_beside_an_earlier_reader(cluster):
    check_commit_beside_a_reader(cluster, True)


@set_cluster_size(3, 1)
def test_sqlite_commits_beside_a_later_reader(cluster):
    check_commit_beside_a_reader(cluster, False)


@set_cluster_size(3, 1)
def test_killed_task_lists_the_result_that_its_output_has_replaced(cluster):
    cluster.run_script("""echo result | tee killed.out silent.out parent.out >finished.out
        $PUMALO run -- sh -c 'echo progress; kill -KILL $$' >killed.out || true
        $PUMALO run -- sh -c 'kill -KILL $$' >silent.out || true
        $PUMALO run -- sh -c 'sh -c "echo progress; kill -KILL \\$\\$"; true' >parent.out
        $PUMALO run -- sh -c 'echo progress; kill -KILL $$' >new.out || true
        $PUMALO run -- sh -c 'sleep 100 & kill -KILL $!; wait; echo done' >finished.out""")
    expect_equal(list_conflict_reasons(cluster), [(f"/{name}.out", "overwritten") for name in ("killed", "parent", "silent")])
    for conflict in cluster.run_json("conflicts"):
        expect_equal(read_file(cluster.b / ".pumalo/versions" / conflict["version_id"]), "result\n")


@set_cluster_size(3, 1)
def test_copy_over_a_colleagues_scene_is_listed(cluster):
    cluster.run_script("""echo old >backup; echo colleague | tee $B/{copied.blend,moved.blend,frame.exr,read.blend} >own.blend
        for name in copied.blend frame.exr own.blend; do cp backup $name; done; cp backup new; mv new moved.blend""")
    cluster.start_process(cluster.a / "read.blend").require("open(path).read(); file = open(path, 'w'); file.write('edited'); file.close()")
    expect_equal(list_conflict_reasons(cluster), [("/copied.blend", "overwritten"), ("/moved.blend", "overwritten")])


@set_cluster_size(3, 1)
def test_unlink_and_create_of_a_colleagues_scene_is_listed(cluster):
    cluster.run_script(f"""echo colleague | tee $B/{{moved,installed,extracted,removed}}.blend $B/frame.exr >own.blend
        cd {cluster.directory}; echo old | tee moved.blend own.blend frame.exr >extracted.blend
        mv moved.blend own.blend frame.exr $A; install extracted.blend $A/installed.blend; tar -c extracted.blend | tar -x -C $A; rm $A/removed.blend""")
    expect_equal(list_conflict_reasons(cluster), [(f"/{name}.blend", "overwritten") for name in ("extracted", "installed", "moved")])
    for conflict in cluster.run_json("conflicts"):
        expect_equal(read_file(cluster.b / ".pumalo/versions" / conflict["version_id"]), "colleague\n")


@set_cluster_size(3, 1)
def test_rsync_over_a_colleagues_scene_is_listed(cluster):
    cluster.run_script("echo old >backup; echo colleague >$B/scene.blend; rsync backup scene.blend")
    expect_equal(list_conflict_reasons(cluster), [("/scene.blend", "overwritten")])


@set_cluster_size(3, 1)
def test_reopened_descriptor_keeps_its_name_after_a_read_of_another_link(cluster):
    cluster.run_script("""printf whole >result; ln result result.log; exec 3<>result; cat result.log
        sh -c 'exec >/dev/fd/3; printf part; kill -KILL $$' || true""")
    expect_equal(read_file(cluster.b / "result"), "whole")


@set_cluster_size(3, 1)
def test_reopened_descriptor_keeps_its_name_after_its_threads_lookup_of_another_link(cluster):
    save_file(cluster.a / "notes", "first")
    editor = cluster.start_process(cluster.a / "notes")
    editor.require("open(path).read()")
    cluster.run_script("cd $B; echo second >new; ln new notes.link; mv new notes")
    editor.require("descriptor = os.open(path, os.O_PATH); os.stat(path + '.link')")
    result = editor.call("file = open(f'/dev/fd/{descriptor}', 'w'); file.write('stale'); file.close()")
    expect(result == "ESTALE" or list_conflict_reasons(cluster), f"the stale save returned {result}, and is not listed")


@set_cluster_size(3, 1)
def test_copy_into_a_log_follows_its_truncation_of_a_later_version(cluster):
    cluster.run_script("head -c 100000 /dev/urandom >source; echo old >job.log")
    copier = cluster.start_process(cluster.a)
    copier.require("os.chdir(path); source = os.open('source', os.O_RDONLY); log = os.open('job.log', os.O_WRONLY)")
    save_file(cluster.b / "job.log", "other copy")
    expect_equal(copier.call("os.ftruncate(log, 0); os.copy_file_range(source, log, 1 << 20); os.close(log)"), "ok")
    expect((cluster.b / "job.log").read_bytes() == (cluster.b / "source").read_bytes(), "the log differs from its source")
