from splittune.cli.main import main

main()
