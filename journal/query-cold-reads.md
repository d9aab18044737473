# Reading ranges of index files

Index files were fetched whole, so a cold text query read its whole index. A query now reads only the
ranges that it needs, and only the warm-up loads whole files.
