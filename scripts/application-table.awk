# Turns the output of application.sh into a table, with a column for each system.

function put(row, value) {
    if (!(row in is_listed)) {
        is_listed[row] = 1
        rows[++row_count] = row
    }
    cells[row, systems] = value
}

BEGIN {
    titles["standby"] = "Physical standby"
    titles["default"] = "Freshet"
}

$1 == "==" { systems++; put("", $2 in titles ? titles[$2] : "Freshet, " $2) }
/^The .* cores\.$/ { cores[$2, systems] = $4 }
/ a second of .* offered/ { put("Source's transactions a second", $1) }
/^  the jobs rewrote/ { put("Source's bulk jobs, s", $(NF - 1)) }

# These lines end with a count, the median, the p99 and the worst, or with a count of 0 alone.
$NF == "0" { next }
$1 == "lag" { put("Lag, median, ms", $(NF - 2)); put("Lag, worst, ms", $NF) }
$1 == "answers," { put("Short queries, median, ms", $(NF - 2)); put("Short queries, p99, ms", $(NF - 1)) }
$1 == "report:" {
    name = "Report:"
    for (word = 2; word <= NF - 4; word++) name = name " " $word
    put(name ", ms", $(NF - 2))
}
/ short queries, .* dropped/ { put("Short queries dropped or failed", $5 + $9) }

END {
    split("source replica decoder", users)
    for (user = 1; user <= 3; user++) {
        rows[++row_count] = "Cores used by the " users[user]
        for (column = 1; column <= systems; column++) cells[rows[row_count], column] = cores[users[user], column]
    }
    print ""
    for (row = 1; row <= row_count; row++) {
        printf "%-36s", rows[row]
        for (column = 1; column <= systems; column++) {
            printf "%19s", cells[rows[row], column] == "" ? "-" : cells[rows[row], column]
        }
        print ""
    }
}
